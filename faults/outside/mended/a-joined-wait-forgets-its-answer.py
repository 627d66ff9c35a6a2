#!/usr/bin/env python3
"""A request that joins a deferred reply must get the same answer when it is repeated under its key within the hour.

All processes skip ten minutes at a time, on both of their clocks. Each wait is joined when it is 50 minutes old, and that request is
repeated 50 minutes later. With --control it is joined at once. See journal/bugs/a-joined-wait-forgets-its-answer.md.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from staging.lib import scratch
from staging.rig import Rig, staged, verdict
from staging.rooms import build, isolate
from staging.versions import post, saved

STEPS, REPEAT_AFTER, JOIN_AFTER = 20, 5, 0 if "--control" in sys.argv else 5
isolate()
jar, folder = build(), scratch()
first: dict[int, object] = {}
broken: list[str] = []
subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "skip.so", Path(__file__).parent / "staging/skip.c"], check=True)
(folder / "skipped").write_bytes(bytes(8))
os.environ |= {"LD_PRELOAD": str(folder / "skip.so"), "SKIPPED": str(folder / "skipped")}
with Rig(jar, 21000, "--shards", 1) as rig:
    for step in range(STEPS):
        with open(folder / "skipped", "r+b") as skipped:
            skipped.write((600 * step).to_bytes(8, sys.byteorder))
        time.sleep(2)
        staged(rig.whole(), "the cluster did not outlast the step")
        saved(rig, f"/rooms/a/wait?op={step}&in=0&deadline=60000")
        if (op := step - JOIN_AFTER) >= 0:
            first[op] = saved(rig, f"/rooms/a/join?op={op}", key=f"join{op}")
        if (op := step - JOIN_AFTER - REPEAT_AFTER) >= 0:
            again = post(rig, f"/rooms/a/join?op={op}", key=f"join{op}", seconds=5)
            print(f"minute {10 * step}: {again}")
            broken += [f"FORGOTTEN: a request got {first[op]}, and its repeat {again}"] * (again != (200, first[op]))
verdict(broken)
