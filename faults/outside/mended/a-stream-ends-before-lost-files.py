#!/usr/bin/env python3
"""A stream that goes on from its cursor must not end as if it had every change, when the backup's newest files are gone.

`export` and `restore` refuse the same backup. With --control no file is lost.
"""
import json
import sys
import time

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict
from staging.tills import changes, is_current, ring_for, tills

place, cursor, counts = scratch(), scratch() / "cursor", dict[str, int]()
with Rig(tills(), 21000, "--coordinators", 3, "--backup", place) as rig:
    ring_for(rig, 3, counts)
    staged(is_current(place) and changes(place, cursor).returncode == 0, "the backup does not begin")
    ring_for(rig, 4, counts)
    lost_from = time.time()
    ring_for(rig, 6, counts)
    time.sleep(3)
    staged(is_current(place), "the backup does not go on")
for file in place.glob("*/log/*/*/*"):
    if file.stat().st_mtime > lost_from and "--control" not in sys.argv:
        file.unlink()
print("export:", holdfast("export", "till", "--backup", place)[1].splitlines()[0])
stream = changes(place, cursor)
print("changes exits with", stream.returncode, "and says:", stream.stderr.strip())
seen = {it["id"]: it["value"] for it in map(json.loads, stream.stdout.splitlines()) if it.get("cell") == "n"}
lacking = sum(counts.values()) - sum(seen.values())
verdict([f"SILENT: the stream lacks {lacking} confirmed writes, and exits with 0"] * (lacking > 0 and stream.returncode == 0))
