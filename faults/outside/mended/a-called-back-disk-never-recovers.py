#!/usr/bin/env python3
"""A node that was left out for want of room comes back once all data is deleted, even if another node was away meanwhile.

Clients store 1,200 MB, and n3 has a disk of 1,000 MB. Then n1 is paused for 15 s, and all is deleted. With --control, n1 stays.
See journal/bugs/full-disks-shut-a-shards-reads.md.
"""
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.rig import holdfast, staged, verdict, within
from staging.rooms import isolate, premises

ROOMS = [f"r{number}" for number in range(24)]

isolate()
setattr(sys.modules["promise-check"], "GRACE", 30)  # The nodes' default.
with premises(disk_megabytes=8000) as it, ThreadPoolExecutor(len(ROOMS)) as pool:
    small = it.folder / "cluster/n3"
    subprocess.run(["mount", "-o", "remount,size=1000m", small], check=True)

    def tell(when: str) -> None:
        print(time.strftime("%T"), when, "n3 has", shutil.disk_usage(small).free >> 20, "MB free, and its exit status is", it.cluster.running["n3"].poll())

    def post(room: str, route: str) -> bool:
        return bool(within(60, lambda: it.cluster.ask("n2", "POST", f"/rooms/{room}/{route}")[0] == 200))

    staged(all(pool.map(lambda room: all(post(room, "store") for _ in range(100)), ROOMS)), "the rooms cannot be filled")
    tell("after the writes")
    if "--control" not in sys.argv:
        it.cluster.tell(signal.SIGSTOP, "n1")
        time.sleep(15)
        it.cluster.tell(signal.SIGCONT, "n1")
        time.sleep(5)
        tell("after a pause of n1")
    staged(all(pool.map(lambda room: post(room, "demolish"), ROOMS)), "the rooms cannot be deleted")
    for _ in range(2):
        is_whole = it.is_whole(55)
        tell("after the deletions")
        if is_whole:
            break
    print(holdfast("status", *it.admin())[1])
    if not is_whole:
        it.cluster.kill("n3")
        it.cluster.start("n3")
        tell(f"after a restart, at full strength: {it.is_whole(20)};")
verdict(["SHORT: full strength did not return, though all data was deleted"] * (not is_whole))
