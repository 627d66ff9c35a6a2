#!/usr/bin/env python3
"""An owner stands still for under 300 ms, while a provider approves a quarter of a second's worth of a sale over HTTP/2.
No approved hold may expire (P20). No packet is lost, and no attempt times out.

The provider writes 5,000 approvals of one show, and then those of twenty holds of another, 210 ms before the time of the latter.
Its link takes 150 ms to carry them all. --control leaves out the pause, which shows that the network brings every one in time.

Give it four cores of its own, since a slow node hides the bug. It exits with 0 if the promise held, 1 if it broke, and 2 if it cannot tell.
"""
import asyncio
import collections
import itertools
import json
import os
import re
import resource
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent / "open/slow"))
from staging.lib import Cluster  # noqa: E402
from staging.rig import Rig, staged, verdict, within  # noqa: E402

NODES_PORT, PORT, ROUNDS, CROWD, HOLD_SECONDS, MARGIN, PAUSE, MEGABITS = 24400, 24490, 12, 5000, 2, 0.21, 0.24, 16
CONTROL = "--control" in sys.argv
DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4

waiting: list[tuple[Any, int, dict[str, Any]]] = []
links: list[Any] = []
loop = asyncio.new_event_loop()


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload


def answer(stream: int, status: bytes) -> bytes:
    # HPACK: status 200, and a literal content-type.
    head = frame(HEADERS, END_HEADERS, stream, b"\x88\x0f\x10\x10application/json")
    return head + frame(DATA, END_STREAM, stream, b'{"status":"%s"}' % status)


class Provider(asyncio.Protocol):
    """Just enough of HTTP/2. It grants refunds at once, and keeps charges in `waiting`."""

    def connection_made(s, link: Any) -> None:
        s.link, s.buffer, s.preface = link, b"", 24
        s.bodies: dict[int, bytes] = collections.defaultdict(bytes)
        links.append(link)
        link.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 << 20)
        link.write(frame(SETTINGS, 0, 0, struct.pack(">HI", 3, 100000)) + frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30)))

    def data_received(s, data: bytes) -> None:
        s.buffer += data
        at = s.preface
        while len(s.buffer) >= at + 9 and len(s.buffer) >= (end := at + 9 + int.from_bytes(s.buffer[at : at + 3], "big")):
            kind, flags, stream = struct.unpack(">BBI", s.buffer[at + 3 : at + 9])
            s.on_frame(kind, flags, stream, s.buffer[at + 9 : end])
            at, s.preface = end, 0
        if not s.preface:
            s.buffer = s.buffer[at:]

    def on_frame(s, kind: int, flags: int, stream: int, payload: bytes) -> None:
        if kind in (SETTINGS, PING) and not flags & ACK:
            s.link.write(frame(kind, ACK, 0, payload if kind == PING else b""))
        if kind == DATA:
            s.bodies[stream] += payload
        if kind == DATA and flags & END_STREAM:
            body = json.loads(s.bodies.pop(stream))
            if "buyer" in body:
                waiting.append((s.link, stream, body))
            else:
                s.link.write(answer(stream, b"refunded"))


class Venue(Rig):
    """Larkfield on three nodes. On few cores the launcher would use only the quick compiler."""

    def __init__(s) -> None:
        s.tls, s.base = None, NODES_PORT
        flags = ["--nodes", "3", "--shards", "12", "--heap", "768m", "--node-option=--rehearsal=0s", "--payments", f"h2c://127.0.0.1:{PORT}"]
        compiler = [] if "--default-jit" in sys.argv else ["--jvm-option=-XX:TieredStopAtLevel=4"]
        try:
            Cluster.__init__(s, "c", *compiler, *flags, port=s.base)
        except SystemExit as e:
            staged(False, f"the cluster did not start: {e.code}")

    def open(s, show: str, seats: int, seconds: int) -> None:
        staged(s.ask(s.up()[0], "PUT", f"/shows/{show}", {"seats": seats, "holdMillis": seconds * 1000})[0] == 201, "no show")

    def sell(s, show: str, seats: range) -> list[str]:
        """Asks for each seat, in batches on one connection, and returns the holds that were granted."""
        granted = []
        with socket.create_connection(("127.0.0.1", s.port(s.where("show", show)["owner"])), 60) as link, link.makefile("rb") as answers:
            for first in range(0, len(seats), 500):
                bodies = [json.dumps({"buyer": "b", "seats": [seat]}) for seat in seats[first : first + 500]]
                link.sendall("".join(f"POST /shows/{show}/holds HTTP/1.1\r\nHost: x\r\nContent-Length: {len(it)}\r\n\r\n{it}" for it in bodies).encode())
                for _ in bodies:
                    head = b"".join(iter(lambda: staged(answers.readline(), "the node hung up"), b"\r\n"))
                    body = json.loads(answers.read(int(re.findall(rb"(?i)content-length: *(\d+)", head)[0])))
                    if head[9:12] == b"201":
                        granted.append(body["hold"])
        return granted

    def states(s, show: str) -> collections.Counter[str]:
        return collections.Counter(it["state"] for it in s.get(f"/shows/{show}/holds?limit=10000")["holds"])


def on_loop(task: Callable[[], Any]) -> Any:
    async def run() -> Any:
        return task()

    return asyncio.run_coroutine_threadsafe(run(), loop).result()


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def charged(show: str) -> set[str]:
    return {body["hold"] for *_, body in list(waiting) if body["show"] == show}


def slow_the_provider() -> None:
    done = subprocess.run(
        "ip link set lo up && ip link set lo mtu 1500 && tc qdisc add dev lo root handle 1: htb"
        f" && tc class add dev lo parent 1: classid 1:1 htb rate {MEGABITS}mbit"
        " && nft add table ip t && nft add chain ip t c '{type filter hook output priority 0;}'"
        f" && nft add rule ip t c tcp sport {PORT} meta priority set 1:1",
        shell=True,
        capture_output=True,
        text=True,
    )
    staged(done.returncode == 0, done.stderr)


def play(venue: Venue, number: int) -> tuple[bool, int]:
    """Returns whether the round shows that the promise holds, and how many holds expired that were approved in time."""
    crowd = f"crowd{number}"
    venue.open(crowd, CROWD, 600)
    sold = sum(map(len, ThreadPoolExecutor(16).map(lambda i: venue.sell(crowd, range(i, CROWD, 16)), range(16))))
    staged(within(6, lambda: len(charged(crowd)) >= sold, 0.02), "the charges did not come")
    where = venue.where("show", crowd)
    show = next(it for it in (f"show{number}-{i}" for i in itertools.count()) if venue.where("show", it)["shard"] == where["shard"])
    venue.open(show, 20, HOLD_SECONDS)
    due = time.monotonic() + HOLD_SECONDS
    mine = venue.sell(show, range(20))
    staged(sold == CROWD and len(mine) == 20, "some holds were refused")
    staged(within(1, lambda: charged(show) >= set(mine), 0.02), "the charges did not come")
    approvals = {link: b"".join(answer(stream, b"approved") for it, stream, _ in waiting if it is link) for link in links}

    sleep_until(due - MARGIN - 0.01)
    paused = time.monotonic()
    if not CONTROL:
        venue.tell(where["owner"], signal.SIGSTOP)
    sleep_until(due - MARGIN)
    unsent = on_loop(lambda: sum(link.write(data) or link.get_write_buffer_size() for link, data in approvals.items()))
    early = due - time.monotonic()
    sleep_until(paused + PAUSE)
    venue.tell(where["owner"], signal.SIGCONT)
    pause = time.monotonic() - paused

    time.sleep(2)
    states = venue.states(show)
    print(f"round {number}: approved {early * 1000:.0f} ms early ({unsent} bytes left over), paused {pause * 1000 * (not CONTROL):.0f} ms: {dict(states)}")
    waiting.clear()
    on_loop(lambda: [links.pop().close() for _ in links[:]])
    time.sleep(0.5)
    in_time = not unsent and early > 0.19
    return in_time and pause < 0.3 and states["paid"] == 20, states["expired"] * in_time


def main() -> None:
    if "FULL_SOCKET_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "FULL_SOCKET_NETWORK": "own"})
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    slow_the_provider()
    loop.run_until_complete(loop.create_server(Provider, "127.0.0.1", PORT))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    with Venue() as venue:
        rounds = [play(venue, number) for number in range(ROUNDS)]
    broken = [f"EXPIRED: {expired} of 20 holds expired, though they were approved in time" for _, expired in rounds if expired]
    staged(broken or sum(held for held, _ in rounds) >= ROUNDS // 2, "too few rounds could be judged")
    verdict(broken)


if __name__ == "__main__":
    main()
