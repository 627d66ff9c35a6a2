#!/usr/bin/env python3
"""After a power cut, the backup's lag must still be the age of the newest moment that can be restored.

The place is away for 20 s of writes. Then all nodes lose power, and two return, so their shards stay shut. With --place-stays-away
the place does not return. The control kills no node, and leaves the place away.
"""
import re
import shutil
import sys
import time

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict
from staging.tills import is_current, ring_for, tills

CONTROL, broken = "--control" in sys.argv, []
share, link = scratch(), scratch() / "place"
link.symlink_to(share)
with Rig(tills(), 21000, "--backup", link) as rig:
    ring_for(rig, 1, {})
    staged(is_current(share), "the backup does not begin")
    link.unlink()
    away = time.time()
    ring_for(rig, 20, {})
    if not CONTROL:
        for node in rig.nodes:
            rig.stop(node)
            shutil.rmtree(rig.flag(node, "--run-dir"))
        if "--place-stays-away" not in sys.argv:
            link.symlink_to(share)
        rig.restart("n1")
        rig.restart("n2")
    for _ in range(60):
        time.sleep(0.5)
        age, (status, page) = time.time() - away, rig.ask("n1", "GET", "/metrics", kind="admin")
        if status == 200 and (found := re.search(rb"(?m)^holdfast_backup_lag_seconds\S* (\S+)", page)):
            print(f"the newest moment is {age:.1f} s old, and the gauge says {float(found[1])}")
            if float(found[1]) < age - 2:
                broken.append(f"LAG TOO LOW: the gauge says {float(found[1])} s, and the newest moment is {age:.1f} s old")
    print(*holdfast("status", *rig.admin()))
    print(holdfast("export", "till", "--backup", share)[1][:100])
verdict(broken)
