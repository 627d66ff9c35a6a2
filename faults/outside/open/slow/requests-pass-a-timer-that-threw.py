"""An offer's timer closes it after 200 ms. Its handler throws for 3.2 s, and then works. No request may find the offer open over 900 ms late.
Timers: "the timer stays set and is tried again"; "A request never passes any other timer that was over 900 ms late when the request came."
The control does not throw."""

import sys
import time

from staging.rig import Rig, lab, staged, verdict

MORE = r"""static final class Offer { final Context self; final Timers t; final Counter until, closed;
  Offer(Context self) { this.self = self; until = self.counter("until"); closed = self.counter("closed");
    t = self.timers("end", _ -> { if (self.now().toEpochMilli() < until.get()) throw new IllegalStateException("for now"); closed.next(); }); }
  Reply open(Request r) { until.add(self.now().toEpochMilli() + r.query("throws", 0, 0, 99999)); t.set("end", java.time.Duration.ofMillis(200));
      return Reply.ok(0); } }"""
with Rig(
    lab(
        MORE=MORE,
        DEFINE='app.type("offer", Offer::new).post("/offers/{id}", Offer::open).get("/offers/{id}", (o, _) -> Reply.ok(o.closed.get()));',
    ),
    27200,
    "--jvm-option=-XX:TieredStopAtLevel=1",
) as rig:
    rig.get("/offers/a")
    staged(rig.ask("n1", "POST", f"/offers/a?throws={0 if '--control' in sys.argv else 3400}")[0] == 200, "not opened")
    due, late = time.monotonic() + 0.2, 0
    while (at := time.monotonic()) < due + 20 and rig.get("/offers/a") == 0:
        late = at - due
        time.sleep(0.05)
verdict([f"WRONG ANSWER: a request passed a timer that was {late:.1f} s late, and not parked"] if late > 1 else [])
