#!/usr/bin/env python3
"""A watcher's first map may not show a hold that was over a second late when the watcher connected.

Twelve shows each have one open hold, and are not in memory, as after a restart. Payments are off, so nothing is in doubt. The disks' reads stall for
three seconds as the holds come due. Two seconds after that time, a watcher joins each show.
With --control the disks are well. See journal/bugs/a-slow-load-showed-an-overdue-hold.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import json
import os
import socket
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from staging.lib import Cluster, scratch

HOLD_SECONDS, WATCHED = 35, 12
SHOWS = [f"show{it}" for it in range(3000)]
UPGRADE = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"


def require(condition: object, otherwise: str) -> None:
    if not condition:
        print("could not be staged:", otherwise)
        sys.exit(2)


def first_map_holds_a_seat(port: int, show: str) -> bool:
    """A whole map lists the seats that are taken after its kind and its version, which has one byte here."""
    with socket.create_connection(("127.0.0.1", port), 15) as link, link.makefile("rb") as stream:
        link.sendall(f"GET /shows/{show}/watch HTTP/1.1\r\nHost: x\r\n{UPGRADE}\r\n".encode())
        if b" 101 " not in stream.readline():
            return False
        while stream.readline().strip():
            pass
        message = stream.read(stream.read(2)[1])
        require(message[0] == 0, f"the first message was {message!r}")
        return len(message) > 2


def make(cluster: Cluster, show: str) -> None:
    require(
        cluster.ask("n1", "PUT", f"/shows/{show}", {"seats": 1000, "holdMillis": HOLD_SECONDS * 1000})[0] == 201,
        "no show",
    )


def is_whole(cluster: Cluster) -> bool:
    status, said = cluster.ask("n1", "GET", "/cluster", kind="admin", timeout=2)
    return bool(status == 200 and said["underReplicatedShards"] == 0 and said["unservedShards"] == 0)


def main() -> int:
    library, sign = (folder := scratch()) / "slow-reads.so", folder / "stalled"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).parent / "staging/slow-reads.c"], check=True
    )
    with Cluster(
        "cluster",
        "--nodes",
        "3",
        "--shards",
        "3",
        "--heap",
        "512m",
        "--payments",
        "off",
        "--node-option=--rehearsal=0s",
    ) as cluster:
        with ThreadPoolExecutor(
            16
        ) as pool:  # Among others, their rows are not in the blocks that a start reads anyway.
            list(pool.map(lambda show: make(cluster, show), SHOWS))
        for show in SHOWS[:WATCHED]:
            require(
                cluster.ask("n1", "POST", f"/shows/{show}/holds", json.dumps({"buyer": "b", "seats": [7]}))[0] == 201,
                "no hold",
            )
        due = time.time() + HOLD_SECONDS
        os.environ.update(LD_PRELOAD=str(library), READS_STALL_WHILE=str(sign))
        for node in cluster.nodes:
            cluster.kill(node)
        time.sleep(1)
        for node in cluster.nodes:
            cluster.restart(node)
        time.sleep(due - 2 - time.time())
        require(is_whole(cluster) and time.time() < due - 0.7, "the nodes were not back in time")
        time.sleep(due - 0.5 - time.time())
        if "--control" not in sys.argv:
            sign.touch()
        time.sleep(2.5)
        with ThreadPoolExecutor(WATCHED) as pool:
            late = time.time() - due
            watchers = [pool.submit(first_map_holds_a_seat, cluster.port("n2"), show) for show in SHOWS[:WATCHED]]
            time.sleep(0.5)
            waiting = sum(not it.done() for it in watchers)
            sign.unlink(missing_ok=True)
            require(waiting or "--control" in sys.argv, "no load was held up")
            wrong = sum(it.result() for it in watchers)
        for show in SHOWS[:WATCHED]:
            require(cluster.ask("n1", "GET", f"/shows/{show}")[1]["held"] == 0, "the hold never expired")
        print(
            f"{WATCHED} watchers came {late:.1f} s after the holds' time. {waiting} had to wait, and {wrong} were shown a held seat"
        )
        return int(wrong > 0)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
