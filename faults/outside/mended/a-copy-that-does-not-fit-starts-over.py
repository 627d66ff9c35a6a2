#!/usr/bin/env python3
"""A copy that does not fit on a spare node waits until that disk has grown, and is then made at once.

One shard has 600 MB, a voter dies, and the spare has a disk of 700 MB.
With --beside, it has 300 MB, and a voter with a disk of 1,000 MB needs a snapshot beside its old copy. That fits, though it exhausts the disk for a while.
See journal/bugs/a-copy-that-made-its-disk-short-started-over.md.
"""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from staging.rig import Rig, staged, verdict, within
from staging.rooms import build, isolate

BESIDE = "--beside" in sys.argv

isolate()
with Rig(build(), 24000, "--shards", 1, "--node-option=--repair-grace=5s", heap="1g") as rig, ThreadPoolExecutor(4) as pool:

    def store(halves_of_megabytes: int) -> None:
        def post(number: int) -> bool:
            return bool(within(60, lambda: rig.ask("n1", "POST", f"/rooms/r{number % 8}/store")[0] == 200))

        staged(all(pool.map(post, range(halves_of_megabytes))), "nothing can be written")

    def mount(node: str, megabytes: int) -> Path:
        (disk := Path(rig.dir, node)).mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "none", disk], check=True)
        return disk

    staged(rig.whole(), "the cluster did not start")
    rig.stop("n3")
    if BESIDE:
        rig.wipe("n3")
        small = mount("n3", 1000)
        rig.restart("n3")
        store(600)
        staged(rig.whole(), "the voter did not get its first copy")
        rig.stop("n3")
        store(20)
        time.sleep(15)
        for node in "n1", "n2":  # They forget the entries that it lacks.
            rig.stop(node)
            rig.restart(node)
        rig.restart("n3")
        broken = ["SHORT: the snapshot was not taken"] * (not rig.whole(60))
        store(20)
        broken += ["SHORT: the voter did not stay in step"] * (not rig.whole(60))
    else:
        store(1200)
        small = mount("n4", 700)
        rig.add()
        time.sleep(90)
        tries = sum(log.read_text().count("Started a snapshot") for log in Path(rig.dir).glob("**/n[12]*.log"))
        staged(tries, "no copy was begun")
        print(f"{tries} copies were begun in 90 s")
        subprocess.run(["mount", "-o", "remount,size=4000m", small], check=True)
        broken = [f"AGAIN: {tries} copies"] * (tries > 4) + ["SHORT: the larger disk was not filled"] * (not rig.whole(60))
    broken += ["STOPPED: the node with the small disk"] * (small.name not in rig.up())
    subprocess.run(["umount", "-l", small], check=True)
verdict(broken)
