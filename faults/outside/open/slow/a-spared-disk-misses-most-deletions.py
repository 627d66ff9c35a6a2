#!/usr/bin/env python3
"""A node that was left out for want of room comes back once half of the data is deleted, if the rest fits.

Clients store 900 MB, and n3 has a disk of 1,000 MB. Then they delete two thirds of it. With --control, they delete five sixths.
See journal/bugs/one-small-disk-filled-up.md.
"""
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from staging.rig import holdfast, staged, verdict, within
from staging.rooms import isolate, premises

ROOMS = [f"r{number}" for number in range(900)]
KEPT = 1 / 10 if "--control" in sys.argv else 1 / 3

isolate()
with premises(disk_megabytes=6000) as it, ThreadPoolExecutor(12) as pool:
    small = it.folder / "cluster/n3"
    subprocess.run(["mount", "-o", "remount,size=1000m", small], check=True)

    def post(room: str, route: str) -> bool:
        return bool(within(60, lambda: it.cluster.ask("n2", "POST", f"/rooms/{room}/{route}", key=room + route)[0] == 200))

    staged(all(pool.map(lambda room: post(room, "store?1") and post(room, "store?2"), ROOMS)), "the rooms cannot be filled")
    staged(all(pool.map(lambda room: post(room, "demolish"), ROOMS[int(KEPT * len(ROOMS)):])), "the rooms cannot be deleted")
    is_whole = it.is_whole(120)
    print("n3 has", shutil.disk_usage(small).free >> 20, "MB free", holdfast("status", *it.admin())[1], sep=" ")
    if not is_whole:
        it.cluster.kill("n3")
        it.cluster.remove("n3", "data", "run")
        it.cluster.start("n3")
        print("With its disk emptied, n3 takes all that is left:", it.is_whole(60))
verdict(["SHORT: full strength did not return"] * (not is_whole))
