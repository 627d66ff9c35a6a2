"""An object that has 40 timers and nothing else deletes itself. The listing must then lack it, since it has no state and no timer.

With --control it has 20 timers."""

import sys

from staging.rig import Rig, lab, staged, verdict, within

TIMERS = 20 if "--control" in sys.argv else 40
MORE = """static final class Reminders { final Context self; final Timers due;
  Reminders(Context self) { this.self = self; due = self.timers("due", _ -> {}); }
  Reply set(Request r) { for (long i = r.query("count", 1, 1, 999); i > 0; i--) due.set("r" + i, java.time.Duration.ofDays(1)); return Reply.noContent(); }
  Reply delete(Request r) { self.delete(); return Reply.noContent(); } }"""
DEFINE = 'app.type("reminders", Reminders::new).list("/reminders").post("/reminders/{id}", Reminders::set).delete("/reminders/{id}", Reminders::delete);'
with Rig(lab(MORE=MORE, DEFINE=DEFINE), 23100) as rig:

    def change(method, path):
        staged(within(30, lambda: rig.ask("n1", method, path, headers={"Idempotency-Key": method})[0] == 204), f"{method} failed")

    def listed():
        return rig.get("/reminders")["ids"]

    change("POST", f"/reminders/a?count={TIMERS}")
    staged(listed() == ["a"], "the object was not listed")
    change("DELETE", "/reminders/a")
    within(10, lambda: not listed())
    left = listed()
    print("listed after the deletion:", left)
verdict([f"LISTED: an object that was deleted with {TIMERS} timers is still listed"] if left else [])
