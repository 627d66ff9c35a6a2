#!/usr/bin/env python3
"""Once all clocks are right, a node that starts must not take the backup's time elsewhere.

All clocks are a day ahead for four seconds, which is too short for the backup to follow. One node is killed then. It starts
45 s after the clocks were put right. Dates from around that start are asked for. With --control it is killed just after the
clocks were put right. It needs libfaketime.
"""
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from staging.lib import scratch
from staging.rig import Rig, staged, verdict
from staging.tills import counts_at, is_current, ring, tills

sys.path.append(str(Path(__file__).resolve().parents[2]))

import clocks  # noqa: E402

CONTROL = "--control" in sys.argv
STEP = float(sys.argv[sys.argv.index("--step") + 1]) if "--step" in sys.argv else 86400
place, errors = scratch(), scratch()
asked: list[tuple[float, int]] = []


def ring_for(seconds: float) -> int:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        last = ring(rig, "t")
        time.sleep(0.1)
    return int(last)


def note_dates(how_many: int) -> None:
    for _ in range(how_many):
        count = ring_for(6)
        asked.append((time.time() + 0.3, count))
        time.sleep(0.8)


def set_clocks(error: float) -> None:
    for name in rig.nodes:
        clocks.write_error(errors / name, error)


with Rig(tills(), 21000, "--coordinators", 3) as rig:
    for name, node in rig.nodes.items():
        rig.stop(name)
        faked = [f"{key}={value}" for key, value in clocks.environment(errors / name).items()]
        node["command"] = ["env", *faked, *node["command"], f"--backup={place}"]
    for name in rig.nodes:
        rig.restart(name)
    staged(rig.whole(), "the cluster is not whole")
    ring_for(3)
    staged(is_current(place), "the backup does not begin")
    set_clocks(STEP)
    ring_for(4)
    if CONTROL:
        set_clocks(0)
        ring_for(3)
    rig.stop("n3")
    set_clocks(0)
    note_dates(7)
    rig.restart("n3")
    print(f"n3 starts at {datetime.now(UTC):%T}")
    note_dates(6)
    time.sleep(5)
    staged(is_current(place), "the backup does not go on")
    broken = []
    for date, count in asked:
        got = counts_at(place, date)
        text = f"{datetime.fromtimestamp(date, UTC):%T}, by when {count} writes had been made, gives {got}"
        print(text)
        if isinstance(got, str):
            broken.append("REFUSED: " + text)
        elif got.get("t", 0) != count:
            broken.append("WRONG: " + text)
    for node in rig.nodes.values():
        clocks.tidy_after(node["pid"])
verdict(broken)
