"""Every sync on two nodes of three takes SYNC (2.6) seconds, and their writes are still confirmed. Then the owner is killed, and at once started again.
Promised: "a cluster needs no operator for a node that dies, restarts or joins". The control has the same disks, and kills nobody."""

import os
import sys
import time

from staging.protocol import BINS, Disk, Writers, fill
from staging.rig import Rig, lab, staged, verdict, within

SYNC = float(os.environ.get("SYNC", 2.6))
with Rig(lab(**BINS), 27100, "--shards", 1, "--jvm-option=-XX:TieredStopAtLevel=1") as rig:
    disks = {n: Disk(rig, n, seconds=SYNC) for n in rig.nodes}
    for n in rig.nodes:
        rig.stop(n)
    for n in rig.nodes:
        rig.restart(n)
    staged(rig.whole(), "not at full strength")
    fill(rig, ["a"], 3, "bytes=1")
    time.sleep(2)
    owner = rig.where("bin", "a")["owner"]
    others = [n for n in rig.nodes if n != owner]
    for n in others:
        disks[n].stall()
    w = Writers(rig, ["a"], "bytes=1", 2, nodes=others, timeout=15)
    time.sleep(12)
    print("with slow disks:", w.last(12))
    staged(w.last(8)[200], "no write is confirmed even before the kill")
    if "--control" not in sys.argv:
        staged(rig.where("bin", "a")["owner"] == owner, "the owner has changed")
        rig.stop(owner)
        if not os.environ.get("STAY_DOWN"):
            rig.restart(owner)
    time.sleep(1)
    before = rig.where("bin", "a").get("epoch")
    within(70, lambda: time.sleep(1) or w.last(1)[200], 0)
    got = w.last(2)[200]
    print("afterwards:", w.last(70), "epochs", before, rig.where("bin", "a").get("epoch"), "up", rig.up())
    w.on = False
verdict([] if got else ["HANG: no write was confirmed for 70 s, on disks that confirmed them before"])
