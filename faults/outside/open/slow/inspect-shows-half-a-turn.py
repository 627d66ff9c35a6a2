"""One order moves between the maps `closed` and `open`, each time in one turn, and one timer stays set throughout. `inspect --state` must always show both.

Promised: `inspect TYPE/ID --state` "shows an object's saved cells, maps, timers, calls and messages ... It shows every confirmed write".
Promised: "A turn is all or nothing".
Sixty other maps make each look last longer. The control inspects the object while nobody writes to it.
"""

import collections
import threading
import time

from staging.releases import CONTROL
from staging.rig import Rig, staged, verdict
from staging.versions import jar, saved

app = jar("""static final class Desk { final OrderedMap<String, Long> closed, open; final List<OrderedMap<Integer, Integer>>
    days = new ArrayList<>(); final Timers timers;
    Desk(Context self) { closed = self.map("closed", String.class, Long.class); open = self.map("open", String.class, Long.class);
      for (int day = 10; day < 70; day++) days.add(self.map("day" + day, Integer.class, Integer.class));
      timers = self.timers("t", _ -> {}); }
    Reply make(Request r) {
      for (var day : days) for (int i = 0; i < 1000; i++) day.put(i, i);
      open.put("order", 1L); timers.set("audit", Duration.ofDays(1)); timers.set("year-end", Duration.ofDays(1)); return Reply.noContent(); }
    Reply move(Request r) {
      if (open.get("order").isPresent()) { open.remove("order"); closed.put("order", 1L); timers.set("reopen", Duration.ofDays(1)); }
      else { closed.remove("order"); open.put("order", 1L); timers.cancel("reopen"); }
      return Reply.noContent(); } }
  public void define(Definition app) { app.type("desk", Desk::new).post("/desks/{id}", Desk::make).post("/desks/{id}/move", Desk::move); }""")
with Rig(app, 20000, "--shards", 3) as c:
    saved(c, "/desks/d")
    end, broken, looks = time.monotonic() + (15 if CONTROL else 45), [], 0

    def move():
        while time.monotonic() < end:
            c.ask("n1", "POST", "/desks/d/move")

    if not CONTROL:
        threading.Thread(target=move, daemon=True).start()
    while time.monotonic() < end and not broken:
        status, view = c.ask("n1", "GET", "/objects/desk/d/state?limit=1000", kind="admin")
        if status != 200:
            continue
        looks += 1
        timers = [item["name"] for work in view["work"] for item in work["items"]]
        places = [name for name in view["maps"] if not name.startswith("day")]
        if len(places) != 1:
            broken.append(f"{'TWICE' if places else 'MISSING'}: the order is in the maps {places}")
        if "t/year-end" not in timers:
            broken.append(f"NO TIMER: year-end is not among {timers}")
    print(looks, "looks:", dict(collections.Counter(it.split(":")[0] for it in broken)))
    staged(broken or looks > 10, "too few looks")
    verdict(broken)
