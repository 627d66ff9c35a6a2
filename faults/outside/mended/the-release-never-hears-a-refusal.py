#!/usr/bin/env python3
"""In the middle of an upgrade, a node whose disk was nearly full for a moment catches up within a minute of having room again.

n3 is upgraded from 2d95dd09 and gets a new disk, of which another program takes nearly all while its copies arrive.
With --control, all nodes are upgraded first.
See journal/bugs/full-disks-shut-a-shards-reads.md.
"""
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.releases import NEW, earlier
from staging.rig import holdfast, staged, verdict, within
from staging.rooms import isolate, premises

ROOMS = [f"r{number}" for number in range(40)]

isolate()
os.chdir(old := earlier("2d95dd09"))
with premises(disk_megabytes=4000) as it, ThreadPoolExecutor(8) as pool:
    def post(room: str, route: str) -> bool:
        return bool(within(60, lambda: it.cluster.ask("n2", "POST", f"/rooms/{room}/{route}")[0] == 200))

    staged(all(pool.map(lambda room: all(post(room, "store") for _ in range(20)), ROOMS)), "the rooms cannot be filled")
    for node in it.nodes if "--control" in sys.argv else ["n3"]:
        it.cluster.kill(node)
        it.cluster.all[node]["command"] = [word.replace(old, NEW) for word in it.cluster.all[node]["command"]]
        it.cluster.start(node)
        staged(it.is_whole(), "the upgrade failed")
    it.cluster.kill("n3")
    it.cluster.remove("n3", "data", "run")
    it.leave_free("n3", 330)
    it.cluster.start("n3")
    time.sleep(25)
    print("n3 has", shutil.disk_usage(it.folder / "cluster/n3").free >> 20, "MB free")
    staged(not it.revive(), "a node has stopped")
    it.leave_free("n3", None)
    began = time.monotonic()
    is_whole = it.is_whole(90)
    print(f"after {time.monotonic() - began:.0f} s:", holdfast("status", *it.admin())[1])
verdict(["SHORT: full strength did not return in 90 s"] * (not is_whole))
