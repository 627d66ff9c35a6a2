#!/usr/bin/env python3
"""While an object answers reads, its waiting clients must stay, and a read must get a deferred reply that was given earlier.

Every disk has 50 MB left, and nothing is due. With --control they have 200 MB, which also has writes refused.
See journal/bugs/exhausted-disks-hide-deferred-replies.md.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.rig import staged, verdict
from staging.rooms import isolate, premises

isolate()
with premises() as it, ThreadPoolExecutor() as pool:
    first = it.cluster.insist("POST", "/rooms/a/wait?op=1&in=0&deadline=9000")
    waiting = pool.submit(it.cluster.ask, "n1", "POST", "/rooms/a/wait?op=2&in=45000&deadline=90000", timeout=90)
    time.sleep(2)
    for node in it.nodes:
        it.leave_free(node, 200 if "--control" in sys.argv else 50)
    time.sleep(15)
    staged(it.cluster.ask("n2", "POST", "/rooms/a/add?op=3")[0] == 429, "writes were not refused")
    staged(it.cluster.ask("n2", "GET", "/rooms/a/last")[0] == 200, "the room cannot be read")
    joined = it.cluster.ask("n2", "GET", "/rooms/a/join?op=1")
    for node in it.nodes:
        it.leave_free(node, None)
    broken = [f"HIDDEN: a read that joined a settled reply got {joined}"] * (joined != (200, first))
    broken += [f"SENT AWAY: a waiting client got {waiting.result()}"] * (waiting.result()[0] != 200)
verdict(broken)
