#!/usr/bin/env python3
"""Fills and empties rooms beside disks that are too small, while nodes are killed, paused and cut off, and checks every answer.

Run it from the root of a built checkout, as root. With --upgrade-to, that checkout's build takes the place of each node that restarts.
"""
import argparse
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter

from premises import isolate, premises
from staging.rig import holdfast, verdict

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--disks", default="4000,4000,700", help="each node's megabytes")
parser.add_argument("--upgrade-to")
options = parser.parse_args()
sizes, dice = options.disks.split(","), random.Random(options.seed)
DIARIES, ATTICS = [f"d{it}" for it in range(20)], [f"a{it}" for it in range(10)]
confirmed: dict[str, dict[int, str]] = {room: {} for room in DIARIES}
seen = dict.fromkeys(DIARIES, 0)
statuses: Counter[str] = Counter()
broken: list[str] = []
is_over, lock, ops = threading.Event(), threading.Lock(), itertools.count()

isolate()
with premises(nodes=len(sizes), disk_megabytes=4000) as it:
    cluster = it.cluster

    def write_and_read() -> None:
        while not is_over.wait(0.02):
            room, (method, route) = random.choice(DIARIES), random.choice([("POST", f"add?op={next(ops)}"), ("GET", "last")])
            floor = seen[room]
            status, line = cluster.ask(random.choice(it.nodes), method, f"/rooms/{room}/{route}", timeout=3)
            with lock:
                statuses[f"{method} {status}"] += 1
                if status == 200:
                    broken.extend([f"STALE: {room} gave {line} after {floor}"] * (line["n"] < floor + (method == "POST")))
                    broken.extend([f"FORKED: {room} {line}"] * (confirmed[room].setdefault(line["n"], line["what"]) != line["what"]))
                    seen[room] = max(seen[room], line["n"])

    def insist(room: str, route: str) -> object:
        key = f"k{next(ops)}"
        while not is_over.is_set() or route == "demolish":
            status, body = cluster.ask(random.choice(it.nodes), "POST", f"/rooms/{room}/{route}", key=key, timeout=3)
            statuses[f"{route} {status}"] += 1
            if status == 200:
                return body
            time.sleep(0.2)
        return None

    def fill_and_empty(room: str) -> None:
        while not is_over.is_set():
            for count in range(1, random.randrange(60, 260)):
                got = insist(room, "store")
                broken.extend([f"MISCOUNTED: {room} gave {got!r} for {count}"] * (got not in (None, str(count).encode())))
                is_over.wait(0.15)
            insist(room, "demolish")

    def free() -> list[int]:
        return [shutil.disk_usage(it.folder / "cluster" / node).free >> 20 for node in it.nodes]

    def start(node: str) -> None:
        if options.upgrade_to:
            cluster.all[node]["command"] = [word.replace(os.getcwd(), options.upgrade_to) for word in cluster.all[node]["command"]]
        cluster.start(node)

    for node, size in zip(it.nodes, sizes):
        subprocess.run(["mount", "-o", f"remount,size={size}m", it.folder / "cluster" / node], check=True)
    if options.upgrade_to:
        cluster.kill(it.nodes[-1])
        start(it.nodes[-1])
    threads = [threading.Thread(target=write_and_read, daemon=True) for _ in range(8)]
    threads += [threading.Thread(target=fill_and_empty, args=[room], daemon=True) for room in ATTICS]
    for thread in threads:
        thread.start()
    end = time.monotonic() + options.seconds
    while time.monotonic() < end:
        time.sleep(dice.uniform(5, 10))
        node, fault, seconds = dice.choice(it.nodes), dice.choice(["kill", "stop", "pause", "cut"]), dice.choice([1, 3, 8])
        print(time.strftime("%T"), fault, node, seconds, "s; free:", free(), dict(statuses))
        statuses.clear()
        if fault == "pause":
            cluster.pause(node)
            time.sleep(seconds)
            cluster.tell(signal.SIGCONT, node)
        elif fault == "cut":
            cluster.cut("tides", [(node, other) for other in it.nodes if other != node])
            time.sleep(seconds)
            cluster.cut("tides")
        else:
            cluster.tell(signal.SIGKILL if fault == "kill" else signal.SIGTERM, node)
            time.sleep(seconds)
            cluster.kill(node)
            start(node)
        broken += [f"STOPPED: {node}" for node in it.revive()]
    is_over.set()
    end = time.monotonic() + 30
    for thread in threads:
        thread.join(max(0, end - time.monotonic()))
    broken += ["UNDELETED: some rooms could not be emptied in 30 s"] * any(thread.is_alive() for thread in threads)
    if not it.is_whole(70):
        broken.append(f"SHORT: with {free()} MB free")
        print(holdfast("status", *it.admin())[1])
    for node, size in zip(it.nodes, sizes):
        subprocess.run(["mount", "-o", "remount,size=8000m", it.folder / "cluster" / node], check=True)
    broken += ["SHORT: even on larger disks"] * (not it.is_whole(60))
    cluster.kill("n1")
    for room in DIARIES:
        kept = {line["n"]: line["what"] for line in cluster.insist("GET", f"/rooms/{room}/diary")["lines"]}
        broken += [f"LOST: {room} {n} {what}" for n, what in confirmed[room].items() if n and kept.get(n) != what]
        broken += [f"TWICE: {room}"] * (len(set(kept.values())) < len(kept))
    print(sum(map(len, confirmed.values())), "confirmed lines were checked")
verdict(broken)
