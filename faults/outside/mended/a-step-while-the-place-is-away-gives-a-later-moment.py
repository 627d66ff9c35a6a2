#!/usr/bin/env python3
"""`--at` must give the writes up to that date and no others, or refuse it, though the clocks stepped while the place was away.

The place is away for a minute. Within that, all clocks fall 50 s behind, and they are put right later. Dates from before the step are asked for.
With --control the place stays. With --ahead the clocks leap forward, so that those dates were shown once, and must be given.
With --corrected they were 30 s ahead, and are put right while it is away. The dates that they had shown too early must not lack writes.
It needs root and libfaketime. See journal/bugs/a-step-while-the-place-was-away.md.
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

place, errors = scratch() / "place", scratch()
away = place if "--control" in sys.argv else place.with_name("away")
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
        asked.append((time.time() + 0.1, count))
        time.sleep(0.4)


def set_clocks(error: float) -> None:
    for name in rig.nodes:
        clocks.write_error(errors / name, error)


place.mkdir()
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
    if "--corrected" in sys.argv:
        set_clocks(30)
        ring_for(43)
        note_dates(2)
        ring_for(15)
        place.rename(away)
        ring_for(25)
        set_clocks(0)
        ring_for(22)
        away.rename(place)
    else:
        place.rename(away)
        note_dates(6)
        set_clocks(50 if "--ahead" in sys.argv else -50)
        ring_for(22)
        away.rename(place)
        ring_for(50)
        set_clocks(0)
        ring_for(22)
    staged(is_current(place), "the backup does not go on")
    broken = []
    for date, count in asked:
        got = counts_at(place, date)
        text = f"{datetime.fromtimestamp(date, UTC):%T}, by when {count} writes had been made, gives {got}"
        print(text)
        if not isinstance(got, str) and got.get("t", 0) != count:
            broken.append("WRONG: " + text)
        elif isinstance(got, str) and "--ahead" in sys.argv:
            broken.append("REFUSED: " + text)
    for node in rig.nodes.values():
        clocks.tidy_after(node["pid"])
verdict(broken)
