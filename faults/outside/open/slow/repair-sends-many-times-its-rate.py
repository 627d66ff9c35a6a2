"""One node of three gets an empty disk. The cluster has 64 shards and 190 MB, takes no writes, and runs with --repair-rate 2 to spare its links.

docs/runbook.md: "Repair runs at --repair-rate". docs/architecture.md: a replica "is sent twice what the shard writes, plus --repair-rate".
The receiver keeps to its rate by holding back receipts, and a sender repeats every part that has had no receipt for a second, free of charge.
The case counts the bytes on the loopback device, and allows each of the two senders one and a half times its rate.
With --control the same data are in two shards, so that few parts are under way and no receipt waits for a second.
"""

import os
import sys
import time

from staging.protocol import BINS, fill, logs, one_bin_a_shard, short
from staging.rig import Rig, lab, staged, verdict, within

RATE, SHARDS = int(os.environ.get("RATE", 2)), 2 if "--control" in sys.argv else 64


def carried():
    return next(int(line.split()[1]) for line in open("/proc/net/dev") if line.strip().startswith("lo:")) / 2**20


with Rig(lab(**BINS), 25920, "--shards", SHARDS, f"--node-option=--repair-rate={RATE}", heap="768m") as rig:
    fill(rig, one_bin_a_shard(rig, SHARDS), 6 * 64 // SHARDS, "count=500&bytes=1000")
    staged(rig.whole(), "not at full strength")
    rig.stop("n3")
    rig.wipe("n3")
    rig.restart("n3")
    staged(within(60, lambda: "napshot" in logs(rig, "n1") + logs(rig, "n2")), "no snapshot began")
    rates, first = [], carried()
    while len(rates) < 8 and short(rig):
        before, began = carried(), time.monotonic()
        time.sleep(5)
        rates.append((carried() - before) / (time.monotonic() - began))
    print(
        "MiB a second on the wire:",
        *(f"{rate:.1f}" for rate in rates),
        f"; {carried() - first:.0f} MiB in all, and {short(rig)} of {SHARDS} shards are still short",
    )
    staged(len(rates) >= 3, "the copy ended too soon")
    mean = sum(rates) / len(rates)
verdict(
    [f"RATE: with --repair-rate {RATE} and no writes, two nodes sent the third {mean:.1f} MiB a second for {5 * len(rates)} s"]
    if mean > 3 * RATE
    else []
)
