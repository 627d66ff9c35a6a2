#!/usr/bin/env python3
"""A timer that throws may hold its object's requests up for the 13 s of its tries, and no longer, though a clock is wrong for 3 s.

With --control the clock stays right. See journal/bugs/a-corrected-clock-shuts-an-object.md.
"""
import sys
import time

from staging.rig import verdict, within
from staging.rooms import isolate, premises

isolate()
with premises() as it:
    it.cluster.insist("POST", "/rooms/a/alarm?op=1&in=2000")
    owner = it.owner("a")
    it.set_clock(owner, 0 if "--control" in sys.argv else 3600)
    time.sleep(3)
    it.set_clock(owner, 0)
    time.sleep(15)
    statuses: list[int] = []

    def is_answered() -> bool:
        statuses.append(it.cluster.ask(it.nodes[len(statuses) % 3], "GET", "/rooms/a/last")[0])
        return statuses[-1] == 200

    has_answered = within(90, is_answered)
    print("reads got", statuses, "and the owner was", owner, "and is", it.owner("a"))
verdict([] if has_answered else ["SHUT: the room answered no read for 90 s, with every clock right"])
