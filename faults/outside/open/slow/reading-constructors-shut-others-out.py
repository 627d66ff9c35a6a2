"""Two dozen ledgers of 8 MB add up their entries in their constructors, and keep only the sum. Each is written steadily. Other objects,
which need next to nothing, must be served.

package-info.java: "an object may keep fields that it derives from its state". docs/architecture.md: "whoever needs little always finds room".
In the control the constructors read nothing.
"""

import collections
import itertools
import signal
import sys
import threading
import time

from staging.rig import Rig, lab, staged, verdict, within

LEDGERS = 24
MORE = r"""static final class Ledger { final Counter last; final OrderedMap<Long, byte[]> entries; long bytes;
  Ledger(Context self) { last = self.counter("last"); entries = self.map("entries", Long.class, byte[].class); /*COUNT*/ }
  Reply add(Request r) { for (long i = r.query("count", 1, 1, 99999); i > 0; i--) { entries.put(last.next(), new byte[1000]); bytes += 1000;
      } return Reply.ok(bytes); } }
static final class Till { final Counter sales; Till(Context self) { sales = self.counter("sales"); } }"""
DEFINE = (
    'app.type("ledger", Ledger::new).post("/ledgers/{id}", Ledger::add); app.type("till", Till::new).post("/tills/{id}", (t, '
    "_) -> Reply.ok(t.sales.next()));"
)
COUNT = "" if "--control" in sys.argv else "for (var entry : entries.entries()) bytes += entry.getValue().length;"
with Rig(lab(MORE=MORE, DEFINE=DEFINE, COUNT=COUNT), 26300, heap="256m") as rig:
    for ledger in range(LEDGERS):
        for part in range(4):
            staged(
                within(
                    60, lambda: rig.ask("n1", "POST", f"/ledgers/{ledger}?count=2000", headers={"Idempotency-Key": str(part)})[0] == 200
                ),
                "a ledger could not be filled",
            )
    for n in rig.nodes:
        rig.stop(n, signal.SIGTERM)
        rig.restart(n)
        staged(rig.whole(), "a restart did not end")  # So that each is constructed again.
    end, theirs, tills = time.monotonic() + 30, collections.Counter(), collections.Counter()

    def note(got, into):
        return into.update([(got[0], got[1].get("reason") if isinstance(got[1], dict) else None)])

    def write(ledger):
        while time.monotonic() < end:
            note(rig.ask(f"n{ledger % 3 + 1}", "POST", f"/ledgers/{ledger}"), theirs)
            time.sleep(0.005)

    for ledger in range(LEDGERS * 2):
        threading.Thread(target=write, args=(ledger // 2,), daemon=True).start()
    time.sleep(15)
    for till in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        note(rig.ask(f"n{till % 3 + 1}", "POST", f"/tills/{till}"), tills)
        time.sleep(0.05)
    print("ledgers", dict(theirs), "tills", dict(tills))
    staged(len(rig.up()) == 3, "a node died")
refused = sum(count for (status, _), count in tills.items() if status == 429)
verdict([f"REFUSED: {refused} of {sum(tills.values())} requests to small objects got 429"] if refused > sum(tills.values()) / 20 else [])
