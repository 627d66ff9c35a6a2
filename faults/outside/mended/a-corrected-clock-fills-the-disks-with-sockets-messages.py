#!/usr/bin/env python3
"""What an object has sent to its sockets must be deleted once they have it, though its owner's clock was once wrong for 2 s.

The room keeps only a count, and sends 600 MB over disks of 800 MB. With --control the clock stays right.
See journal/bugs/a-corrected-clock-fills-the-disks.md.
"""
import shutil
import sys
import threading
import time

from staging.lib import watch
from staging.rig import staged, verdict, within
from staging.rooms import isolate, premises

MESSAGES, BYTES = 1200, 500_000
isolate()
with premises() as it:
    socket, status = watch(it.cluster.port("n1"), "/rooms/a/socket?op=1")
    staged(" 101 " in status, status)
    socket.settimeout(None)
    received = [0]

    def listen() -> None:
        while chunk := socket.recv(1 << 20):
            received[0] += len(chunk)

    def shout() -> bool:
        socket.sendall(b"\x8a\x80\0\0\0\0")  # A pong shows that the client is there.
        return bool(it.cluster.ask("n2", "POST", f"/rooms/a/shout?bytes={BYTES}")[0] == 200)

    threading.Thread(target=listen, daemon=True).start()
    owner, sent = it.owner("a"), 0
    it.set_clock(owner, 0 if "--control" in sys.argv else 86400)
    time.sleep(1)
    sent += shout()
    time.sleep(1)
    it.set_clock(owner, 0)
    while sent < MESSAGES and within(45, shout):
        sent += 1
        time.sleep(0.08)
        if sent % 100 == 0:
            print(sent, "sent; megabytes free:", [shutil.disk_usage(it.folder / "cluster" / node).free >> 20 for node in it.nodes])
    time.sleep(2)
    staged(received[0] >= sent * BYTES, "the socket did not get all that was sent")
    neighbour = it.cluster.ask("n3", "POST", "/rooms/b/add?op=2")
    print("another room's write got", neighbour)
verdict([] if sent == MESSAGES else [f"FULL: after {sent} messages, all of them delivered, writes were refused for 45 s"])
