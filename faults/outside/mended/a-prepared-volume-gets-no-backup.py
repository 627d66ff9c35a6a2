#!/usr/bin/env python3
"""Nodes must begin afresh on a new volume at the same path once it has the cluster's folder, even if that was made before the mount.

With --control the folder is made five seconds after the mount. It needs root.
"""
import os
import subprocess
import sys
import time

from staging.lib import scratch
from staging.rig import Rig, staged, verdict
from staging.tills import counts_at, is_current, lag, ring_for, tills

if "OWN_MOUNTS" not in os.environ:
    again = ["unshare", "-mn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
    os.execvpe("unshare", again, {**os.environ, "OWN_MOUNTS": "1"})

place, volume, counts = scratch(), scratch(), dict[str, int]()
with Rig(tills(), 21000, "--coordinators", 3, "--backup", place) as rig:
    ring_for(rig, 3, counts)
    staged(is_current(place), "the backup does not begin")
    folder = volume / next(place.iterdir()).name
    ring_for(rig, 1, counts)
    if "--control" not in sys.argv:
        folder.mkdir()
    subprocess.run(["mount", "--bind", volume, place], check=True)
    ring_for(rig, 5, counts)
    folder.mkdir(exist_ok=True)
    ring_for(rig, 45, counts)
    print(lag(rig)[2], "\nThe folder has", sorted(it.name for it in folder.iterdir()))
    kept = counts_at(volume, time.time() - 3)
subprocess.run(["umount", "-l", place], check=True)
verdict([f"STUCK: the new volume gives: {kept}"] * isinstance(kept, str))
