#!/usr/bin/env python3
"""A moment of the backup must have every write from before it, though one node's clock was wrong while that node was cut off.

With --control the clock is as wrong, and the links stay whole.
See journal/bugs/a-cut-off-nodes-clock-drops-writes-from-the-backup.md.
"""
import sys
import time
from datetime import UTC, datetime

from staging.lib import scratch
from staging.rig import holdfast, staged, verdict
from staging.rooms import counts_at, isolate, premises

ROOMS = [f"r{it}" for it in range(40)]
isolate()
place = scratch()
with premises("--backup", str(place)) as it:
    for room in ROOMS:
        it.cluster.insist("POST", f"/rooms/{room}/add?op=before")
    if "--control" not in sys.argv:
        it.cluster.cut("n3", [("n1", "n3"), ("n2", "n3"), ("n3", "n1"), ("n3", "n2")])
    it.set_clock("n3", 86400)
    time.sleep(15)
    it.set_clock("n3", 0)
    it.cluster.cut("n3")
    staged(it.is_whole(), "the cluster did not heal")
    time.sleep(45)
    confirmed = {room: it.cluster.insist("POST", f"/rooms/{room}/add?op=after")["n"] for room in ROOMS}
    time.sleep(5)
    moment = datetime.now(UTC)
    time.sleep(15)
    code, said = holdfast("status", *it.admin())
    print("status exits with", code, "and ends:", said.splitlines()[-1])
kept = counts_at(place, moment)
staged(isinstance(kept, dict), kept)
short = [room for room in ROOMS if isinstance(kept, dict) and kept.get(room, 0) < confirmed[room]]
verdict([f"LOST: a moment lacks writes of {len(short)} of {len(ROOMS)} rooms, which were confirmed 5 s before it"] * bool(short))
