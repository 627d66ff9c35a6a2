#!/usr/bin/env python3
"""In a light sale, a node's memory outside its heap must have levelled off after an hour.

It sells for 100 minutes, or as many as are given, and compares the last fifth of that time with the third.
That is longer than report-open waits, so run it by hand. See journal/memory-outside-the-heap.md.
"""
import re
import statistics
import sys
import time
from pathlib import Path

from staging.lib import scratch
from staging.rig import staged, verdict

sys.path.append(str(Path(__file__).resolve().parents[2]))

import small_sale  # noqa: E402

SECONDS = 60 * float(sys.argv[1] if len(sys.argv) > 1 else 100)
HOLDS_PER_SECOND, SEATS, GROWTH_MEGABYTES_MAX = 100, 1_000_000, 8


def anonymous_megabytes(pid: int) -> float:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


staged(SECONDS * HOLDS_PER_SECOND <= SEATS, "the shows would sell out")
small_sale.Provider.is_open = True
small_sale.open_provider()
fifths: list[list[float]] = [[] for _ in range(5)]
with small_sale.cluster(Path.cwd(), scratch(), "--nodes=3") as pids:
    for show in range(small_sale.SHOWS):
        staged(small_sale.ask("PUT", f"/shows/s{show}", {"seats": SEATS})[0] == 201, "a show cannot be made")
    began, sold = time.monotonic(), 0
    while (elapsed := time.monotonic() - began) < SECONDS:
        fifths[int(5 * elapsed / SECONDS)].append(statistics.mean(map(anonymous_megabytes, pids)))
        small_sale.sell(range(sold, sold + HOLDS_PER_SECOND), tries=1)
        sold += HOLDS_PER_SECOND
        time.sleep(max(0, began + sold / HOLDS_PER_SECOND - time.monotonic()))
means = [statistics.mean(it) for it in fifths]
print("The nodes' mean megabytes in each fifth:", *(f"{it:.0f}" for it in means))
verdict([f"RISING: by {means[4] - means[2]:.0f} MB"] * (means[4] - means[2] > GROWTH_MEGABYTES_MAX))
