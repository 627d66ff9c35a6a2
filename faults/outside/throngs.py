#!/usr/bin/env python3
"""Sells seats of 300 shows on thousands of shards while nodes are killed, paused, emptied and added. Every granted hold must stay.

Usage: throngs.py [SHARDS]. With over 1,024 replicas awake, a node ticks them in turn. Run it from the root of a built checkout.
It exits with 1 if a hold was lost, a version was given twice, or full strength did not return, and with 2 if it could not be staged.
"""

import itertools
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "open/slow"))
from staging.rig import Rig, staged, verdict, within  # noqa: E402

SHARDS, SHOWS = sys.argv[1] if sys.argv[1:] else "4096", [f"s{it}" for it in range(300)]
seats, done = itertools.count(), threading.Event()
granted: dict[str, dict[int, str]] = {show: {} for show in SHOWS}
broken: list[str] = []
waits: list[float] = []


def buy(rig: Rig) -> None:
    while not done.wait(0.1):
        show, seat, began = random.choice(SHOWS), next(seats), time.monotonic()
        seen, status = max(list(granted[show]), default=0), 0
        while status in (0, 429, 503) and not done.wait(0.2 * (time.monotonic() - began > 0.01)):
            body, key = {"buyer": "b", "seats": [seat]}, {"Idempotency-Key": f"k{seat}"}
            status, answer = rig.ask(random.choice(list(rig.nodes)), "POST", f"/shows/{show}/holds", body, key, timeout=3)
        waits.append(time.monotonic() - began)
        if status == 201:
            if answer["version"] <= seen or granted[show].setdefault(answer["version"], answer["hold"]) != answer["hold"]:
                broken.append(f"order: {show} gave {answer} after version {seen}")
        elif status not in (0, 429, 503):
            broken.append(f"answer: {show} said {status} {answer}")


def heal(rig: Rig, fault: str) -> None:
    began = time.monotonic()
    time.sleep(3)
    if not rig.whole(120):
        broken.append(f"strength: not back after {fault}")
    print(f"{fault}: {time.monotonic() - began:.0f} s, {len(waits)} buyers, the longest wait {max(waits, default=0):.1f} s")
    waits.clear()


JAR = "examples/larkfield/target/holdfast-larkfield.jar"
with Rig(JAR, 25400, "--payments=off", "--shards", SHARDS, heap="1g") as rig, ThreadPoolExecutor(16) as pool:
    staged(rig.whole(), "the cluster is not whole")
    for show in SHOWS:
        staged(within(30, lambda: rig.ask("n1", "PUT", f"/shows/{show}", {"seats": 100_000, "holdMillis": 10_000})[0] in (200, 201)), show)
    buyers = [pool.submit(buy, rig) for _ in range(16)]
    try:
        heal(rig, "no fault")
        rig.tell("n1", signal.SIGSTOP)
        time.sleep(8)
        rig.tell("n1", signal.SIGCONT)
        heal(rig, "a pause")
        rig.stop("n2")
        rig.wipe("n2")
        rig.restart("n2")
        heal(rig, "an empty disk")
        rig.add()
        time.sleep(15)
        rig.stop("n3")
        time.sleep(5)
        rig.restart("n3")
        heal(rig, "a kill while a new node fills")
        for node in rig.up():
            rig.kill(node)
        time.sleep(2)
        for node in rig.nodes:
            rig.restart(node)
        heal(rig, "a kill of all")
    finally:
        done.set()
    for buyer in buyers:
        buyer.result()
    for show, holds in granted.items():
        ledger = {it["heldAt"]: it["hold"] for it in rig.get(f"/shows/{show}/holds?limit=10000")["holds"]}
        broken += [f"lost: {show} {hold} at {version}" for version, hold in holds.items() if ledger.get(version) != hold]
    print(sum(map(len, granted.values())), "holds were granted")
verdict(broken)
