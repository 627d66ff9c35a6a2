"""Values of 3.9 MB on heaps of 256 MB, with the place away: 470 MB and a kill of all must leave no gap, and 1.3 GB must be healed by a base."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from moments import *
place = Place()
with Rig(lab(**TILLS), 26400, "--backup", place.path, heap="256m") as rig:
    size = lambda: subprocess.run(["du", "-sm", rig.flag("n1", "--data")], capture_output=True, text=True).stdout.split()[0]
    ring(rig, "t1"); staged(is_current(place.real), "no backup"); place.take_away()
    for i in range(120):
        count = ring(rig, "t1", "bytes=3900000")
        if i == 60: at, then = time.time() + .01, count; time.sleep(.05)
    print("MB on n1:", size(), "up:", rig.up())
    for n in rig.nodes: rig.kill(n)
    time.sleep(1)
    for n in rig.nodes: rig.restart(n)
    staged(rig.whole(), "not whole"); place.give_back(); began = time.time(); within(120, lambda: 0 < max(lags(rig).values()) < 6, .5); print("caught up in", time.time() - began, lags(rig))
    first = Exported("--backup", place.real, "--at", text_of(at)); print(first.code, first.counts, then)
    place.take_away()
    for i in range(330): count = ring(rig, "t1", "bytes=3900000")
    print("MB on n1:", size(), status(rig)[1:]); place.give_back(); last = is_current(place.real, 120); time.sleep(20); print("MB on n1:", size(), "up:", rig.up())
    verdict(["a gap"] * (first.counts.get("t1") != then) + ["not healed"] * (not last or last.counts["t1"] != count) + ["a node died"] * (len(rig.up()) < 3))
