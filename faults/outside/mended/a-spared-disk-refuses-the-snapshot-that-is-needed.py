#!/usr/bin/env python3
"""A spared voter must be called back when the link between the other two fails, as it is when one of them dies.

n3 has 60 MB free, and misses more writes than an owner keeps. So it needs a snapshot, of under a megabyte. Then n1 and n2 lose each other.
With --control n2 dies instead. With --roomy n3 has room.
See journal/bugs/a-spared-disk-refused-the-snapshot-that-was-needed.md.
"""
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.rig import holdfast, staged, verdict, within
from staging.rooms import isolate, premises

ROOMS = [f"r{number}" for number in range(40)]

isolate()
with premises(disk_megabytes=4000) as it, ThreadPoolExecutor(4) as pool:

    def is_answered(method: str, room: str, route: str) -> bool:
        return bool(it.cluster.ask("n3", method, f"/rooms/{room}/{route}", timeout=3)[0] == 200)

    def post(room: str, route: str) -> None:
        staged(within(60, lambda: is_answered("POST", room, route)), "nothing can be written")

    def churn(room: str) -> None:
        for turn in range(1, 701):
            post(room, "store" if turn % 20 else "demolish")

    for room in ROOMS:
        post(room, "add?op=1")
    if "--roomy" not in sys.argv:
        it.leave_free("n3", 60)
    time.sleep(5)
    list(pool.map(churn, ["r0"] * 4))
    post("r0", "demolish")
    post("r0", "add?op=2")
    time.sleep(5)
    if "--control" in sys.argv:
        it.cluster.kill("n2")
    else:
        it.cluster.cut("link", [("n1", "n2"), ("n2", "n1")])
    time.sleep(2)
    began = time.monotonic()
    is_open = within(90, lambda: all(is_answered("GET", room, "last") for room in ROOMS))
    print(f"served: {is_open}, after {time.monotonic() - began:.0f} s. n3 has", shutil.disk_usage(it.folder / "cluster/n3").free >> 20, "MB free")
    print(holdfast("status", *it.admin())[1])
verdict([] if is_open else ["SHUT: a shard answered no read for 90 s, though each of two voters reached a third"])
