#!/usr/bin/env python3
"""A node must write nothing into its bare mount point, even if it once began a backup there by mistake.

The first node is given `--backup` before its share is mounted. That is mended as the errors say, and the backup runs.
Later its share is away for a while. With --control the false start's files have been deleted. It needs root.
"""
import os
import shutil
import signal
import subprocess
import sys
import time

from staging.lib import scratch
from staging.rig import Rig, staged, verdict, within
from staging.tills import counts_at, is_current, lag, ring_for, tills

if "OWN_MOUNTS" not in os.environ:
    again = ["unshare", "-mn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
    os.execvpe("unshare", again, {**os.environ, "OWN_MOUNTS": "1"})

share, point, bare, counts = scratch(), scratch(), scratch(), dict[str, int]()
subprocess.run(["mount", "--bind", "--make-private", point, bare], check=True)

with Rig(tills(), 21000, "--coordinators", 3) as rig:
    for name, node in rig.nodes.items():
        rig.stop(name, signal.SIGTERM)
        node["command"].append(f"--backup={point if name == 'n1' else share}")
        rig.restart(name)
        staged(rig.whole(), "the cluster is not whole")
        staged(within(60, lambda: list(point.glob("*/continuous-backup"))), "n1 begins no backup")
    cluster = next(point.iterdir()).name
    subprocess.run(["mount", "--bind", share, point], check=True)
    ring_for(rig, 5, counts)
    if "--control" in sys.argv:
        shutil.rmtree(bare / cluster)
    (share / cluster).mkdir(exist_ok=True)
    ring_for(rig, 15, counts)
    staged(is_current(share) and within(60, lambda: lag(rig)[0] == 0), "the backup does not begin: " + lag(rig)[2])
    staged(any(rig.where("till", it)["owner"] == "n1" for it in counts), "n1 owns no till")
    files = set(bare.rglob("*"))
    subprocess.run(["umount", "-l", point], check=True)
    ring_for(rig, 15, counts)
    time.sleep(0.1)
    moment, then = time.time(), dict(counts)
    time.sleep(0.1)
    ring_for(rig, 3, counts)
    print(lag(rig)[2])
    subprocess.run(["mount", "--bind", share, point], check=True)
    ring_for(rig, 15, counts)
    staged(is_current(share), "the backup does not go on")
    kept, strays = counts_at(share, moment), set(bare.rglob("*")) - files
subprocess.run(["umount", "-l", point, bare], check=True)
verdict([f"GAP: a moment of the outage gives: {kept}"] * (kept != then) + [f"STRAY: {len(strays)} new files in the bare mount point"] * bool(strays))
