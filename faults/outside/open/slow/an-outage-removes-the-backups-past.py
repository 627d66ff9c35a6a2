#!/usr/bin/env python3
"""An outage must not count towards the retention, though one node runs through it.

The retention is a minute. After 30 s of writes, two nodes of three are down for 100 s. The dates of those 30 s are then asked for.
With --away the place is away for that long, and all nodes run. With --control all three nodes are down.
See journal/bugs/an-outage-counted-towards-the-retention.md.
"""
import sys
import time
from datetime import UTC, datetime

from staging.lib import scratch
from staging.rig import Rig, staged, verdict
from staging.tills import counts_at, is_current, ring_for, tills

place = scratch() / "place"
counts: dict[str, int] = {}
asked: list[tuple[float, dict[str, int]]] = []

place.mkdir()
with Rig(tills(), 21000, "--coordinators", 3, "--backup", place, "--node-option=--backup-retention=1m") as rig:
    ring_for(rig, 1, counts)
    staged(is_current(place), "the backup does not begin")
    for _ in range(3):
        ring_for(rig, 7, counts)
        asked.append((time.time() + 0.3, dict(counts)))
        time.sleep(0.8)
    ring_for(rig, 7, counts)
    if "--away" in sys.argv:
        place.rename(place.with_name("away"))
        time.sleep(100)
        place.with_name("away").rename(place)
        time.sleep(10)
    else:
        for node in list(rig.nodes)[0 if "--control" in sys.argv else 1:]:
            rig.stop(node)
        time.sleep(100)
    for node in rig.up():
        rig.stop(node)
    answers = [(date, expected, counts_at(place, date)) for date, expected in asked]
verdict([f"GONE: {datetime.fromtimestamp(date, UTC):%T} gives {got}" for date, expected, got in answers if got != expected])
