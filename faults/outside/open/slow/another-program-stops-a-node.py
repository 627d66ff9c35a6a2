#!/usr/bin/env python3
"""A node that is being written to must stay up though another program suddenly takes all that is free on its disk.

With --control nobody writes. See journal/bugs/one-small-disk-filled-up.md.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.rig import verdict
from staging.rooms import isolate, premises

isolate()
with premises(disk_megabytes=2000) as it, ThreadPoolExecutor(4) as pool:
    for number in range(0 if "--control" in sys.argv else 1000):
        pool.submit(it.cluster.ask, "n1", "POST", f"/rooms/r{number % 20}/store")
    time.sleep(2)
    for _ in range(200):
        it.leave_free("n3", 0)
        time.sleep(0.1)
    it.leave_free("n3", None)
    broken = ["STOPPED: n3"] * (it.cluster.running["n3"].poll() is not None)
verdict(broken)
