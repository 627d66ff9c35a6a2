"""A type that publishes a feed is listed. One room never held anything, and is only asked to remove a guest. Another's only guest comes and goes.

ObjectType.java: `list` gives "the ids of this type's objects that have any state or timer". The control's type declares no feed.
"""

import sys

from staging.rig import Rig, lab, staged, verdict, within

MORE = r"""static final class Room { final OrderedMap<String, Boolean> guests;
  Room(Context self) { guests = self.map("guests", String.class, Boolean.class); /*FEEDS*/ }
  Reply join(Request r) { guests.put(r.path("guest"), true); return Reply.noContent(); }
  Reply leave(Request r) { guests.remove(r.path("guest")); return Reply.noContent(); } }"""
DEFINE = 'app.type("room", Room::new).put("/rooms/{id}/guests/{guest}", Room::join).delete("/rooms/{id}/guests/{guest}", Room::leave).list("/rooms");'
FEEDS = "" if "--control" in sys.argv else 'self.publisher(FEED, () -> Optional.of(new View("", guests.first(100).size())));'
with Rig(lab(MORE=MORE, DEFINE=DEFINE, FEEDS=FEEDS), 26300) as rig:
    for method, room in ("PUT", "occupied"), ("DELETE", "never-made"), ("PUT", "emptied"), ("DELETE", "emptied"):
        staged(within(30, lambda: rig.ask("n1", method, f"/rooms/{room}/guests/g")[0] == 204), "a write failed")
    page = rig.get("/rooms")
    print(page)
    staged(page["next"] is None and "occupied" in page["ids"], "the listing is not whole")
verdict([f"WRONG ANSWER: the room {room} is listed, and has no state or timer" for room in page["ids"] if room != "occupied"])
