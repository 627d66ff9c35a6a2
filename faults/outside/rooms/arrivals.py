#!/usr/bin/env python3
"""Restores a backup while nodes are killed, paused and emptied, and beside a disk that is too small. The result must equal the source.

Run it from the root of a built checkout, as root.
"""
import argparse
import hashlib
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from premises import build, isolate
from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--small", default="", help="the megabytes of n3's disk in each restore, such as 450,350")
parser.add_argument("--faults", default="kill,term,pause,wipe,kill all")
parser.add_argument("--megabytes", type=int, default=360)
options = parser.parse_args()
dice, ROOMS = random.Random(options.seed), [f"r{it}" for it in range(12)]
broken: list[str] = []


def fill(room: str) -> None:
    for number in range(options.megabytes * 2 // len(ROOMS)):
        for route in "store", f"add?op={number}":
            staged(within(60, lambda: rig.ask("n1", "POST", f"/rooms/{room}/{route}")[0] == 200), "nothing can be written")


def digest() -> tuple[int, list[bytes]]:
    with subprocess.Popen(["./holdfast", "export", "room", *rig.admin()], stdout=subprocess.PIPE) as export:
        lines = sorted(hashlib.md5(it).digest() for it in export.stdout or ())
    return export.returncode, lines


def strike(fault: str) -> None:
    some = rig.up() if fault == "kill all" else [dice.choice(rig.up())]
    print(time.strftime("%T"), fault, some)
    for node in some:
        if fault == "pause":
            rig.tell(node, signal.SIGSTOP)
            time.sleep(4)
            rig.tell(node, signal.SIGCONT)
        else:
            rig.stop(node, signal.SIGTERM if fault == "term" else signal.SIGKILL)
    for node in some if fault != "pause" else ():
        if fault == "wipe":
            rig.wipe(node)
        rig.restart(node)


isolate()
backup = scratch() / "backup"
with Rig(build(), 21000, "--shards", 4, "--coordinators", 3, heap="768m") as rig, ThreadPoolExecutor(4) as pool:
    list(pool.map(fill, ROOMS))
    staged(holdfast("backup", backup, *rig.admin())[0] == 0, "no backup was made")
    source = digest()
    staged(source[0] == 0, "the source cannot be exported")
    for turn, size in enumerate(options.small.split(",")):
        if size:
            rig.stop("n3")
            rig.set_flag("n3", "--data", disk := scratch())
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "none", disk], check=True)
        rig.renew(backup, f"restored{turn}")
        faults = dice.sample(kinds := [it for it in options.faults.split(",") if it], min(3, len(kinds)))
        for attempt in range(4):
            restore = rig.command("restore", backup)
            while faults and restore.poll() is None:
                time.sleep(dice.uniform(3, 6))
                strike(faults.pop())
            said = restore.communicate()[0]
            print(time.strftime("%T"), "restore exits with", restore.returncode, said[-500:])
            if restore.returncode == 0:
                break
        broken += [f"STOPPED: {it}" for it in rig.nodes if it not in rig.up()]
        got = digest()
        broken += [f"DIFFERS: exit {got[0]}, {len(got[1])} lines of {len(source[1])}"] * (got != source)
        if size:
            subprocess.run(["mount", "-o", "remount,size=3000m", disk], check=True)
        began = time.monotonic()
        broken += [] if rig.whole() else [f"SHORT: {holdfast('status', *rig.admin())[1]}"]
        print(f"whole after {time.monotonic() - began:.0f} s")
        rig.stop("n1")
        broken += ["DIFFERS: without n1"] * (digest() != source)
verdict(broken)
