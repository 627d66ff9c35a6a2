#!/usr/bin/env python3
"""`--at` must give every write that was saved before that date, or refuse it, though the clocks have shown it twice.

All clocks are a minute ahead, and are then put right. The dates of the next seconds are asked for.
With --control they were always right. With --two only two of three were ahead. It needs root and libfaketime.
"""
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from staging.lib import scratch
from staging.rig import Rig, staged, verdict
from staging.tills import counts_at, is_current, ring, tills

sys.path.append(str(Path(__file__).resolve().parents[1]))

import clocks  # noqa: E402

ERROR = 0 if "--control" in sys.argv else 60
place, errors = scratch(), scratch()
asked: list[tuple[float, int]] = []
count = 0


def ring_for(seconds: float) -> int:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        last = ring(rig, "t")
        time.sleep(0.1)
    return last


with Rig(tills(), 21000, "--coordinators", 3) as rig:
    for name, node in rig.nodes.items():
        rig.stop(name)
        clocks.write_error(errors / name, 0 if name == "n3" and "--two" in sys.argv else ERROR)
        faked = [f"{key}={value}" for key, value in clocks.environment(errors / name).items()]
        node["command"] = ["env", *faked, *node["command"], f"--backup={place}"]
    for name in rig.nodes:
        rig.restart(name)
    staged(rig.whole(), "the cluster is not whole")
    ring_for(70)
    for name in rig.nodes:
        clocks.write_error(errors / name, 0)
    for _ in range(6):
        count = ring_for(4)
        asked.append((time.time() + 0.05, count))
        time.sleep(0.1)
    ring_for(5)
    staged(is_current(place), "the backup does not go on")
    broken = []
    for date, count in asked:
        got = counts_at(place, date)
        text = f"{datetime.fromtimestamp(date, UTC):%T}, by when {count} writes were confirmed, gives {got}"
        print(text)
        if not isinstance(got, str) and got.get("t", 0) < count:
            broken.append("LACKS: " + text)
    for node in rig.nodes.values():
        clocks.tidy_after(node["pid"])
verdict(broken)
