#!/usr/bin/env python3
"""A place that has filled up must lose its files that are older than a shorter retention, and the backup must then go on.

With --control it is left 2 MB of room. It needs root.
"""
import contextlib
import os
import signal
import subprocess
import sys
import time

from staging.lib import scratch
from staging.rig import Rig, staged, verdict, within
from staging.tills import is_current, lag, ring_for, tills

if "OWN_MOUNTS" not in os.environ:
    again = ["unshare", "-mn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
    os.execvpe("unshare", again, {**os.environ, "OWN_MOUNTS": "1"})

place, counts = scratch(), dict[str, int]()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", place], check=True)
with Rig(tills(), 21000, "--coordinators", 3, "--backup", place, "--node-option=--backup-retention=2m") as rig:
    ring_for(rig, 115, counts)
    staged(is_current(place), "the backup does not begin")
    with contextlib.suppress(OSError), open(place / "ballast", "wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(4096))
    if "--control" in sys.argv:
        os.truncate(place / "ballast", os.path.getsize(place / "ballast") - (2 << 20))
    files = list(place.glob("*/log/*/*/*"))
    for name, node in rig.nodes.items():
        rig.stop(name, signal.SIGTERM)
        node["command"] = [it.replace("--backup-retention=2m", "--backup-retention=1m") for it in node["command"]]
        rig.restart(name)
        staged(rig.whole(), "the cluster is not whole")
    within(90, lambda: not all(it.exists() for it in files))
    time.sleep(10)
    gone, (code, _, said) = sum(not it.exists() for it in files), lag(rig)
    print(gone, "of", len(files), "files are gone.", said)
subprocess.run(["umount", "-l", place], check=True)
verdict([f"FULL: no old file was removed, and status exits with {code}"] * (gone == 0))
