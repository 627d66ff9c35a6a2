#!/usr/bin/env python3
"""No write waits for the backup's place, though its backlog outgrows the disks, and the backup and all copies return with it.

The place is away while rooms are filled and emptied, so they never hold over 40 MB. With --control it stays. With --one only n3 is small.
"""
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from premises import isolate, premises
from staging.lib import scratch
from staging.rig import holdfast, staged, verdict, within
from staging.rooms import counts_at

ROOMS = [f"r{number}" for number in range(8)]
SECONDS = 130

isolate()
(place := scratch() / "place").mkdir()
away = place if "--control" in sys.argv else place.with_name("away")
with premises("--backup", str(place), disk_megabytes=4000) as it, ThreadPoolExecutor(len(ROOMS)) as pool:
    for node in it.nodes[2 * ("--one" in sys.argv):]:
        subprocess.run(["mount", "-o", "remount,size=1000m", it.folder / "cluster" / node], check=True)
    saved: list[float] = []

    def churn(room: str) -> None:
        turn = 0
        while time.monotonic() < end:
            is_saved = it.cluster.ask("n2", "POST", f"/rooms/{room}/{'store' if turn % 10 < 9 else 'demolish'}")[0] == 200
            turn += is_saved
            saved.extend([time.monotonic()] * is_saved)
            time.sleep(0.3)

    def free() -> list[int]:
        return [shutil.disk_usage(it.folder / "cluster" / node).free >> 20 for node in it.nodes]

    def is_current() -> bool:
        return not isinstance(counts_at(place, datetime.fromtimestamp(time.time() - 5, UTC)), str)

    staged(within(60, is_current), "the backup does not begin")
    place.rename(away)
    end = time.monotonic() + SECONDS
    churning = pool.map(churn, ROOMS)
    while time.monotonic() < end:
        time.sleep(10)
        print(len(saved), "writes; free:", free())
    list(churning)
    silence = max(later - earlier for earlier, later in zip(saved, [*saved[1:], end]))
    print(f"the longest time without a write was {silence:.0f} s")
    away.rename(place)
    broken = [f"REFUSED: no write was taken for {silence:.0f} s"] * (silence > 30)
    broken += [f"STOPPED: {node}" for node in it.revive()]
    broken += [] if within(90, is_current, 2) else ["STUCK: the backup does not go on"]
    for room in ROOMS:
        is_open = within(90 if not broken else 5, lambda: it.cluster.ask("n2", "POST", f"/rooms/{room}/add?op=1")[0] == 200)
        broken += [f"SHUT: {room} takes no write"] * (not is_open)
    broken += [] if it.is_whole(90) else ["SHORT: full strength does not return"]
    print(free(), holdfast("status", *it.admin())[1])
verdict(broken)
