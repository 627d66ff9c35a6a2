#!/usr/bin/env python3
"""The backup must catch up with no moment left out, though one node restarted while the share was unmounted everywhere.

Each node has its own mount point, as on separate machines. With --shared they have one. With --control no node restarts.
With --new-disk the node has an empty disk, and so has never seen the backup. It needs root.
See journal/bugs/a-restart-during-an-unmount-drops-the-backlog.md.
"""
import os
import signal
import subprocess
import sys
import time

from staging.lib import scratch
from staging.rig import Rig, staged, verdict
from staging.tills import changes, counts_at, is_current, lag, ring_for, tills

if "OWN_MOUNTS" not in os.environ:
    again = ["unshare", "-mn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
    os.execvpe("unshare", again, {**os.environ, "OWN_MOUNTS": "1"})

share, top, counts = scratch(), scratch(), dict[str, int]()
points = {it: top / ("all" if "--shared" in sys.argv else it) for it in ("n1", "n2", "n3")}


def mount() -> None:
    for point in set(points.values()):
        point.mkdir(exist_ok=True)
        subprocess.run(["mount", "--bind", share, point], check=True)


def unmount() -> None:
    for point in set(points.values()):
        subprocess.run(["umount", "-l", point], check=True)


def restart(name: str, wipes: bool = False) -> None:
    rig.stop(name, signal.SIGTERM)
    if wipes:
        rig.wipe(name)
    rig.nodes[name]["command"] = [f"--backup={points[name]}" if it.startswith("--backup=") else it for it in rig.nodes[name]["command"]]
    rig.restart(name)
    staged(rig.whole(), "the cluster is not whole")


with Rig(tills(), 21000, "--backup", share) as rig:
    mount()
    for node in rig.nodes:
        restart(node)
    ring_for(rig, 3, counts)
    staged(is_current(share) and changes(share, top / "cursor").returncode == 0, "the backup does not begin")
    unmount()
    ring_for(rig, 15, counts)
    time.sleep(0.1)
    moment, then = time.time(), dict(counts)
    time.sleep(0.1)
    if "--control" not in sys.argv:
        restart("n1", wipes="--new-disk" in sys.argv)
    ring_for(rig, 20, counts)
    print(lag(rig)[2], "\nIn the bare mount points:", [str(it.relative_to(top)) for it in top.glob("*/*/continuous-backup")])
    mount()
    ring_for(rig, 15, counts)
    staged(is_current(share), "the backup does not go on: " + lag(rig)[2])
    print(lag(rig)[2])
    kept, stream = counts_at(share, moment), changes(share, top / "cursor")
    unmount()
verdict(
    [f"GAP: a moment of the outage gives: {kept}"] * (kept != then)
    + [f"RESTART: the stream says: {stream.stderr}"] * ('"restart"' in stream.stdout or stream.returncode != 0)
)
