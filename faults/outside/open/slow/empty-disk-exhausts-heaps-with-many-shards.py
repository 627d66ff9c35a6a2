"""Three nodes with the default heap have 8,192 shards that are nearly empty. One gets an empty disk. The other two must refill it, and go on serving.

docs/running.md: "take 16 [shards] for each node that you may grow to, up to 65,536", and to replace a disk, "start the node on the empty one".
An owner opens the snapshots of all its shards at once, and each keeps a copy of the whole store's catalog, so their memory is the square of the shards.
With --control the node is away for as long, but keeps its disk.
"""

import os
import sys
import time

from staging.protocol import BINS, Writers, fill, short
from staging.rig import Rig, lab, staged, verdict, within

SHARDS, HEAP, SOUND, bins = int(os.environ.get("SHARDS", 8192)), os.environ.get("HEAP", "2g"), ["n1", "n2"], [f"b{i}" for i in range(100)]
with Rig(lab(**BINS), 25900, "--shards", SHARDS, heap=HEAP) as rig:
    staged(rig.whole(100), "the cluster did not reach full strength")
    fill(rig, bins, 1, "bytes=10")
    rig.stop("n3")
    if "--control" not in sys.argv:
        rig.wipe("n3")
    writers = Writers(rig, bins, "bytes=10", 20, nodes=SOUND)
    time.sleep(5)
    staged(within(40, lambda: set(writers.last(5)) == {200} and writers.last(5)[200] > 80, 1), "the two did not serve by themselves")
    rig.restart("n3")
    began = time.monotonic()

    def dead():
        return [n for n in SOUND if n not in rig.up()]

    ended = within(130, lambda: dead() or short(rig) == 0, 2)
    took = time.monotonic() - began
    if dead():
        time.sleep(20)
    print(
        (
            f"after {took:.0f} s: running {rig.up()}; writes since n3 started: {dict(writers.last(time.monotonic() - began))}; in the "
            f"last 10 s: {dict(writers.last(10))}"
        )
    )
    writers.stop()
    rig.grep("OutOfMemory|Stopping this|heap has")
    broken = [f"CRASH: {n}, which had no fault, died while it refilled n3" for n in dead()]
verdict(broken or ([] if ended else ["NEVER CATCHES UP: shards were still short 130 s after n3 started"]))
