#!/usr/bin/env python3
"""A moment within the retention must stay, though two of three clocks were 40 days ahead for 3 s, and have been right since.

The retention is 8 minutes, so that nodes prune every minute, and not every hour.
With --control only one clock is wrong. See journal/bugs/a-corrected-clock-erases-the-backups-past.md.
"""
import sys
import time
from datetime import UTC, datetime

from staging.lib import scratch
from staging.rig import staged, verdict, within
from staging.rooms import counts_at, isolate, premises

isolate()
place = scratch()
with premises("--backup", str(place), "--node-option=--backup-retention=8m") as it:
    it.cluster.insist("POST", "/rooms/a/add?op=first")
    time.sleep(70)  # The pruner goes by the claims that nodes renew each minute.
    moment = datetime.now(UTC)
    time.sleep(1)
    it.cluster.insist("POST", "/rooms/a/add?op=second")
    staged(within(30, lambda: counts_at(place, moment) == {"a": 1}), "the moment could never be read")
    files = list(place.glob("*/log/*/*/*"))
    for error in 40 * 86400, 0:
        for node in it.nodes[: 1 if "--control" in sys.argv else 2]:
            it.set_clock(node, error)
        time.sleep(3)
    within(200, lambda: counts_at(place, moment) != {"a": 1}, 15)
    kept = counts_at(place, moment)
    print(sum(not file.exists() for file in files), "of the log's", len(files), "earlier files are gone")
verdict([f"ERASED: a moment of {(datetime.now(UTC) - moment).seconds} s ago gives: {kept}"] * (kept != {"a": 1}))
