#!/usr/bin/env python3
"""A stopping node must answer the requests in hand, even those of a client that reads slowly.

The client pipelines a listing and a hold, reads steadily, and sends a third request once the node has gone. A quick reader does the same first, as a control.
See journal/bugs/a-stopping-node-left-answers-in-the-kernel.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""
import contextlib
import http.client
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

LISTED_HOLDS = 500
QUICK, SLOW = 1_000_000, 5_000  # bytes a second, of a listing of about 100 kB


def within(seconds, condition):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.05)
    return False


def require(condition, otherwise):
    if not condition:
        print("could not be staged:", otherwise)
        sys.exit(2)


def address(node):
    host, port = node["http"].split("//")[-1].split(":")
    return host, int(port)


def ask(node, method, path, body=None):
    with contextlib.closing(http.client.HTTPConnection(*address(node), timeout=15)) as connection:
        connection.request(method, path, body and json.dumps(body))
        reply = connection.getresponse()
        return reply.status, json.load(reply)


def is_running(node):
    try:
        return Path(f"/proc/{node['pid']}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
    except OSError:
        return False


def hears_of_its_hold(node, witness, seat, bytes_per_second):
    """Stops the node once the hold is saved, and returns whether its 201 arrived."""
    hold = json.dumps({"buyer": "late", "seats": [seat]}).encode()
    with socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(30)
        client.connect(address(node))
        client.sendall(
            b"GET /shows/gala/holds?limit=%d HTTP/1.1\r\nHost: x\r\n\r\n" % LISTED_HOLDS
            + b"POST /shows/gala/holds HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s" % (len(hold), hold)
        )
        require(
            within(20, lambda: ask(witness, "GET", f"/shows/gala/seats/{seat}")[1].get("hold")), "the hold was not made"
        )
        os.kill(node["pid"], signal.SIGTERM)
        received, asked_again = b"", False
        with contextlib.suppress(ConnectionError):
            while part := client.recv(1000):
                received += part
                time.sleep(len(part) / bytes_per_second)
                if not asked_again and not is_running(node):
                    asked_again = True
                    with contextlib.suppress(ConnectionError):
                        client.sendall(b"GET /shows/gala HTTP/1.1\r\nHost: x\r\n\r\n")
    statuses = [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", received)]
    print(
        f"a reader of {bytes_per_second:,} bytes a second got {len(received):,} bytes, with the statuses {statuses}, of a listing and a saved hold"
    )
    return 201 in statuses


def main():
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as processes:
        cluster = subprocess.Popen(
            [
                "./holdfast",
                "cluster",
                "--dir",
                name + "/cluster",
                "--base-port",
                "26320",
                "--nodes",
                "3",
                "--heap",
                "256m",
            ],
            stdout=subprocess.DEVNULL,
        )
        processes.callback(cluster.wait)
        processes.callback(cluster.terminate)
        description = Path(name, "cluster/cluster.json")
        require(
            within(120, lambda: description.exists() or cluster.poll() is not None) and description.exists(),
            "the cluster did not start",
        )
        first, second, witness = json.loads(description.read_text())["nodes"]
        require(
            within(20, lambda: ask(witness, "PUT", "/shows/gala", {"seats": 1000})[0] in (200, 201)),
            "the show was not made",
        )
        for seat in range(LISTED_HOLDS):
            require(
                ask(witness, "POST", "/shows/gala/holds", {"buyer": "b" * 100, "seats": [seat]})[0] == 201,
                "a hold was refused",
            )

        require(hears_of_its_hold(first, witness, LISTED_HOLDS, QUICK), "even a quick reader lost its answer")
        return 0 if hears_of_its_hold(second, witness, LISTED_HOLDS + 1, SLOW) else 1


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
