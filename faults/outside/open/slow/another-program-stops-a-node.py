#!/usr/bin/env python3
"""An idle node must outlast a quarter of a minute in which another program has taken all of its disk.

With --control 20 MB are left. See journal/bugs/one-small-disk-filled-up.md.
"""
import sys
import time

from staging.rig import verdict
from staging.rooms import isolate, premises

isolate()
with premises() as it:
    it.leave_free("n3", 20 if "--control" in sys.argv else 0)
    time.sleep(15)
    it.leave_free("n3", None)
    broken = ["STOPPED: n3"] * (it.cluster.running["n3"].poll() is not None)
verdict(broken)
