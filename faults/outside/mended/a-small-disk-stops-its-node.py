#!/usr/bin/env python3
"""No node fills its own disk, and one that was left out for want of room comes back by itself once the data is deleted.

Clients store 1,200 MB, and n3 has a disk of 1,000 MB. With --needed, n1 then dies, so that every shard needs that disk after all.
With --timers, all disks are that small, and timers store until they are held.
See journal/bugs/one-small-disk-filled-up.md.
"""
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.rig import staged, verdict, within
from staging.rooms import isolate, premises

ROOMS = [f"r{number}" for number in range(24)]
BY_TIMERS = "--timers" in sys.argv

isolate()
with premises(disk_megabytes=1000 if BY_TIMERS else 6000) as it, ThreadPoolExecutor(len(ROOMS)) as pool:
    small = it.folder / "cluster/n3"
    subprocess.run(["mount", "-o", "remount,size=1000m", small], check=True)
    killed: list[str] = []

    def stopped(when: str) -> list[str]:
        print(when, "n3 has", shutil.disk_usage(small).free >> 20, "MB free")
        return [f"STOPPED: {node}, {when}" for node in it.nodes if node not in killed and it.cluster.running[node].poll() is not None]

    def post(room: str, route: str) -> bool:
        return bool(within(60, lambda: it.cluster.ask("n2", "POST", f"/rooms/{room}/{route}")[0] == 200))

    staged(post("kept", "add?op=1"), "nothing can be written")
    if BY_TIMERS:
        list(pool.map(lambda room: it.cluster.ask("n2", "POST", f"/rooms/{room}/subscribe"), ROOMS))
        time.sleep(60)
        verdict(stopped("after the timers"))
    stored = all(pool.map(lambda room: all(post(room, "store") for _ in range(100)), ROOMS))
    time.sleep(15)
    broken = ["REFUSED: two disks had room"] * (not stored) + stopped("after the writes")
    if "--needed" in sys.argv and not broken:
        killed.append("n1")
        it.cluster.kill("n1")
        time.sleep(45)
        broken += stopped("while it was needed")
        it.cluster.kill("n3")
        it.cluster.start("n1", "n3")
        killed.clear()
    if not broken:
        staged(all(pool.map(lambda room: post(room, "demolish"), ROOMS)), "the rooms cannot be deleted")
        began = time.monotonic()
        broken += ["SHORT: full strength did not return"] * (not it.is_whole(400))
        broken += stopped(f"{time.monotonic() - began:.0f} s after the deletions")
        it.cluster.kill("n1")
        broken += ["LOST: the room that was kept"] * (it.cluster.insist("GET", "/rooms/kept/last")["what"] != "added 1")
verdict(broken)
