#!/usr/bin/env python3
"""A hold whose charge never left must expire on time, since no approval of it can have been missed.

The provider takes no connection, so not one byte reaches it. The nodes stand still for a second, and the show keeps its owner.
With --control they do not stand still. See journal/bugs/a-pause-doubted-charges-that-never-left.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import signal
import socket
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from staging.lib import Cluster, signal_to

HOLDS, HOLD_SECONDS, LATE_SECONDS = 20, 3, 15


def require(condition: object, otherwise: str) -> None:
    if not condition:
        print("could not be staged:", otherwise)
        sys.exit(2)


def stand_still(cluster: Cluster) -> None:
    for number in signal.SIGSTOP, signal.SIGCONT:
        for node in cluster.nodes.values():
            signal_to(node["pid"], number)
        time.sleep(1)


def held_when_late(cluster: Cluster) -> int:
    def hold(seat: int) -> int:
        return int(cluster.ask("n1", "POST", "/shows/gala/holds", {"buyer": "b", "seats": [seat]})[0])

    require(
        cluster.ask("n1", "PUT", "/shows/gala", {"seats": 99, "holdMillis": HOLD_SECONDS * 1000})[0] == 201, "no show"
    )
    time.sleep(12)  # The balancer's first moves would change the epoch.
    epoch = cluster.where("show", "gala")["epoch"]
    with ThreadPoolExecutor(HOLDS) as pool:
        granted = list(pool.map(hold, range(HOLDS))).count(201)
    due = time.time() + HOLD_SECONDS
    time.sleep(0.2)
    if "--control" not in sys.argv:
        stand_still(cluster)
    time.sleep(due + LATE_SECONDS - time.time())
    held: int = cluster.ask("n1", "GET", "/shows/gala")[1]["held"]
    require(granted and cluster.where("show", "gala")["epoch"] == epoch, "no hold was granted, or the owner changed")
    print(f"{held} of {granted} holds are still held {LATE_SECONDS} s after their time")
    return held


def main() -> int:
    # Once its queue is full, a listener that never accepts ignores every handshake.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as provider, socket.create_connection(
        provider.getsockname()
    ):
        url = f"http://127.0.0.1:{provider.getsockname()[1]}"
        with Cluster(
            "cluster", "--nodes", "3", "--heap", "512m", "--payments", url, "--node-option=--rehearsal=0s"
        ) as cluster:
            held = held_when_late(cluster)
        provider.accept()[0].close()
        provider.setblocking(False)
        try:
            require(not provider.accept(), "a node reached the provider")
        except BlockingIOError:
            pass
        return int(held > 0)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
