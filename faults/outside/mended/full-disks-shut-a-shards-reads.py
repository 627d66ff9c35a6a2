#!/usr/bin/env python3
"""Rooms that nobody writes to can be read while the disks are nearly full.

Clients write to other rooms, and another program takes all but 25 MB of every disk. With --control, nobody writes at that moment.
See journal/bugs/full-disks-shut-a-shards-reads.md.
"""
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from staging.rig import holdfast, staged, verdict
from staging.rooms import isolate, premises

QUIET = [f"quiet{number}" for number in range(30)]
WRITERS = 0 if "--control" in sys.argv else 16
FREE = 25

isolate()
with premises() as it, ThreadPoolExecutor(len(QUIET) + WRITERS) as pool:
    is_over = threading.Event()

    def write(number: int) -> None:
        while not is_over.is_set():
            it.cluster.ask("n1", "POST", f"/rooms/busy{number}/add?op=1")

    def read() -> Counter[int]:
        return Counter(pool.map(lambda room: it.cluster.ask("n2", "GET", f"/rooms/{room}/last")[0], QUIET))

    for room in QUIET:
        it.cluster.insist("POST", f"/rooms/{room}/add?op=1")
    for number in range(WRITERS):
        pool.submit(write, number)
    time.sleep(5)
    for node in it.nodes:
        it.leave_free(node, FREE + 100)
    for node in it.nodes:
        it.leave_free(node, FREE)
    time.sleep(5)
    is_over.set()
    for _ in range(3):
        print("reads of quiet rooms:", dict(statuses := read()))
        time.sleep(3)
    print(holdfast("status", *it.admin())[1])
    staged(all(it.cluster.running[node].poll() is None for node in it.nodes), "a node has stopped")
    for node in it.nodes:
        it.leave_free(node, None)
    staged(it.is_whole(), "the cluster did not recover")
verdict([f"UNREAD: {dict(statuses)}"] * (statuses[200] < len(QUIET)))
