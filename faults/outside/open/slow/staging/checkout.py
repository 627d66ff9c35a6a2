"""Buyers and a provider on one event loop, which record every hold and charge. The provider speaks HTTP/1.1 or HTTP/2."""

import asyncio
import collections
import itertools
import json
import random
import resource
import struct
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

now = time.monotonic
Name = tuple[str, str]
Till = Callable[[Name], Awaitable[int]]
APPROVED, REFUNDED = b'{"status":"approved"}', b'{"status":"refunded"}'
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload


async def read_message(reader: asyncio.StreamReader) -> tuple[bytes, bytes]:
    head = await reader.readuntil(b"\r\n\r\n")
    length = head.lower().partition(b"content-length:")[2].split(b"\r")[0]
    return head, await reader.readexactly(int(length or 0))


class Provider:
    """Has `till` choose the status of each charge, and take its time. Refunds succeed at once."""

    def __init__(self, till: Till) -> None:
        self.till = till
        self.came: dict[Name, float] = {}
        self.approved: dict[Name, float] = {}
        self.counts: collections.Counter[str] = collections.Counter()
        self.tasks: set[asyncio.Task[None]] = set()

    async def listen(self, h2c: bool) -> str:
        self.server = await asyncio.start_server(self.serve2 if h2c else self.serve1, "127.0.0.1", 0, backlog=4096)
        return f"{'h2c' if h2c else 'http'}://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    async def decide(self, body: bytes, is_open: Callable[[], bool]) -> tuple[int, bytes]:
        call = json.loads(body)
        if "buyer" not in call:
            self.counts["refunds"] += 1
            return 200, REFUNDED
        name = call["show"], call["hold"]
        self.came.setdefault(name, now())
        status = await self.till(name)
        self.counts[f"charge {status}" if is_open() else "abandoned"] += 1
        if status == 200 and is_open():
            self.approved.setdefault(name, now())
        return status, APPROVED if status == 200 else b"{}"

    async def serve1(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        def is_open() -> bool:
            return not reader.at_eof() and not writer.is_closing()

        try:
            while True:
                status, body = await self.decide((await read_message(reader))[1], is_open)
                writer.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))
        except (OSError, EOFError, asyncio.CancelledError):
            writer.close()

    async def serve2(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        bodies: dict[int, bytes] = collections.defaultdict(bytes)
        gone: set[int] = set()

        async def answer(stream: int, request: bytes) -> None:
            def is_open() -> bool:
                return stream not in gone and not writer.is_closing()

            status, body = await self.decide(request, is_open)
            if is_open():
                writer.write(frame(1, 4, stream, b"\x08\x03%d" % status) + frame(0, 1, stream, body))

        try:
            writer.write(frame(4, 0, 0, struct.pack(">HI", 3, 100_000)) + frame(8, 0, 0, struct.pack(">I", 1 << 30)))
            await reader.readexactly(24)
            while True:
                both, flags, stream = struct.unpack(">IBI", await reader.readexactly(9))
                kind, payload = both & 255, await reader.readexactly(both >> 8)
                if kind in (4, 6) and not flags & 1:
                    writer.write(frame(kind, 1, 0, payload if kind == 6 else b""))
                elif kind == 3:
                    gone.add(stream)
                elif kind == 0:
                    bodies[stream] += payload
                    if flags & 1:
                        task = asyncio.create_task(answer(stream, bodies.pop(stream)))
                        self.tasks.add(task)
                        task.add_done_callback(self.tasks.discard)
        except (OSError, EOFError, asyncio.CancelledError):
            writer.close()


@dataclass
class Ask:
    show: str
    at: float
    status: int = 0
    hold: str = ""


class Buyers:
    """Each asks once, for a seat of their own."""

    def __init__(self, ports: list[int]) -> None:
        self.ports = itertools.cycle(ports)
        self.idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.asks: list[Ask] = []
        self.tasks: set[asyncio.Task[None]] = set()

    async def send(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        while self.idle and self.idle[-1][0].at_eof():
            self.idle.pop()[1].close()
        data = b"" if body is None else json.dumps(body).encode()
        try:
            line = self.idle.pop() if self.idle else await asyncio.open_connection("127.0.0.1", next(self.ports))
            line[1].write(f"{method} {path} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(data)}\r\n\r\n".encode() + data)
            head, answer = await read_message(line[0])
        except (OSError, EOFError):
            return 0, None
        self.idle.append(line)
        return int(head[9:12]), json.loads(answer)

    async def buy(self, ask: Ask, seat: int) -> None:
        ask.status, body = await self.send("POST", f"/shows/{ask.show}/holds", {"buyer": "b", "seats": [seat]})
        ask.hold = body["hold"] if ask.status == 201 else ""

    async def crowd(self, shows: str | list[str], rate: float, seconds: float) -> list[Ask]:
        began, asks = now(), list[Ask]()
        while now() - began < seconds:
            while len(asks) < (now() - began) * rate:
                asks.append(Ask(shows if isinstance(shows, str) else random.choice(shows), now()))
                self.asks.append(asks[-1])
                task = asyncio.create_task(self.buy(asks[-1], len(self.asks)))
                self.tasks.add(task)
                task.add_done_callback(self.tasks.discard)
            await asyncio.sleep(0.005)
        return asks

    async def states(self, show: str) -> dict[str, str]:
        holds: list[Any] = []
        while True:
            after = holds[-1]["heldAt"] if holds else 0
            page = (await self.send("GET", f"/shows/{show}/holds?limit=10000&after={after}"))[1]["holds"]
            if not page:
                return {it["hold"]: it["state"] for it in holds}
            holds += page
