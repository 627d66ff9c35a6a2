#!/usr/bin/env python3
"""A place that another program keeps full for longer than the retention must keep its last moment, and then catch up with no gap.

Writes go on throughout, and each node is killed once. The dates of the last minute are then asked for. It needs root.
"""
import contextlib
import os
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict
from staging.tills import counts_at, is_current, ring_for, tills

if "OWN_MOUNTS" not in os.environ:
    again = ["unshare", "-mn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
    os.execvpe("unshare", again, {**os.environ, "OWN_MOUNTS": "1"})

place, counts, has_room = scratch(), dict[str, int](), threading.Event()
asked: list[tuple[float, dict[str, int]]] = []


def fill() -> None:
    with open(place / "ballast", "wb", buffering=0) as ballast:
        while not has_room.wait(0.01):
            with contextlib.suppress(OSError):
                while True:
                    ballast.write(bytes(4096))
    (place / "ballast").unlink()


subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", place], check=True)
with Rig(tills(), 21000, "--coordinators", 3, "--backup", place, "--node-option=--backup-retention=1m") as rig:
    ring_for(rig, 30, counts)
    staged(is_current(place), "the backup does not begin")
    threading.Thread(target=fill, daemon=True).start()
    for node in rig.nodes:
        rig.stop(node)
        rig.restart(node)
        ring_for(rig, 6, counts)
    for _ in range(8):
        ring_for(rig, 8, counts)
        asked.append((time.time() + 0.3, dict(counts)))
        time.sleep(0.8)
    code, said = holdfast("export", "till", "--backup", place)
    broken = [f"LOST: the full place gives no moment: {said}"] * (code != 0)
    has_room.set()
    staged(is_current(place), "the backup does not go on")
    for node in rig.nodes:
        rig.stop(node)
    stopped = time.time()
    for date, expected in asked:
        got = counts_at(place, date)
        print(f"{datetime.fromtimestamp(date, UTC):%T}", "is right" if got == expected else got)
        broken += [f"WRONG: {date} gives {got}"] * (got != expected and (date > stopped - 60 or not isinstance(got, str)))
subprocess.run(["umount", "-l", place], check=True)
verdict(broken)
