"""Clients of Rooms, which record all that they send and get."""
import asyncio
import itertools
import json
import random
from collections import Counter
from dataclasses import dataclass, field
from time import monotonic as now
from typing import Any, NamedTuple

import aiohttp

FAILURES = (aiohttp.ClientError, OSError, TimeoutError)


class Line(NamedTuple):
    n: int
    what: str
    timeline: str


@dataclass
class Change:
    """One request under one key. `floor` is the last line that anybody had seen when it began."""

    room: str
    op: str
    path: str
    floor: int
    may_have_run: bool = False
    answers: list[tuple[float, Line]] = field(default_factory=list)


@dataclass
class Visit:
    """One socket."""

    room: str
    op: str
    floor: int
    lines: list[Line] = field(default_factory=list)
    close: tuple[float, int | None] | None = None


class Guests:
    def __init__(self, http: aiohttp.ClientSession, urls: list[str], rooms: list[str], name: str, wait_millis: int) -> None:
        self.http, self.urls, self.rooms, self.wait_millis = http, urls, rooms, wait_millis
        self.ops, self.runs = (f"{name}{it}" for it in itertools.count()), True
        self.changes: list[Change] = []
        self.visits: list[Visit] = []
        self.reads: list[tuple[str, int, Line]] = []
        self.floor = dict.fromkeys(rooms, 0)
        self.counts: Counter[str] = Counter()
        self.oddities: list[str] = []

    def saw(self, room: str, fields: Any) -> Line:
        line = Line(**fields)
        self.floor[room] = max(self.floor[room], line.n)
        return line

    async def ask(self, method: str, path: str, key: str = "", seconds: float = 25) -> tuple[int, Any]:
        """The status is 0 if the request may have left, and -1 if it has not."""
        headers, timeout = {"Idempotency-Key": key} if key else {}, aiohttp.ClientTimeout(total=seconds)
        try:
            async with self.http.request(method, random.choice(self.urls) + path, headers=headers, timeout=timeout) as answer:
                status, body = answer.status, json.loads(await answer.read())
        except FAILURES as failure:
            status, body = -isinstance(failure, aiohttp.ClientConnectorError), None
        self.counts[f"{method} {status}"] += 1
        if status not in (-1, 0, 200, 429, 503):
            self.oddities.append(f"{method} {path} got {status} {body}")
        return status, body

    async def attempt(self, change: Change, seconds: float = 25) -> bool:
        """Returns whether the change is settled: answered, or surely never run."""
        had_run, change.may_have_run = change.may_have_run, True
        status, body = await self.ask("POST", change.path, change.op, seconds)
        change.may_have_run = had_run or status not in (-1, 429)
        if status == 200:
            change.answers.append((now(), self.saw(change.room, body)))
        return status == 200 or not change.may_have_run

    async def write(self, *kinds: str) -> None:
        while self.runs:
            room, op, kind = random.choice(self.rooms), next(self.ops), random.choice(kinds)
            millis = random.randrange(self.wait_millis)
            deadline = max(1, millis + random.choice([-500, -20, 0, 20, 500, 5000]))
            path = f"/rooms/{room}/{kind}?op={op}&to={random.choice(self.rooms)}&in={millis}&deadline={deadline}"
            self.changes.append(change := Change(room, op, path, self.floor[room]))
            for _ in range(3):
                if await self.attempt(change, 8 + self.wait_millis / 1000):
                    break
                await asyncio.sleep(0.3)
            await asyncio.sleep(0.03)

    async def repeat(self) -> None:
        """Repeats changes that have been answered, and joins their waits by a read."""
        while self.runs:
            await asyncio.sleep(0.03)
            change = self.changes[-1 - int(len(self.changes) * random.random() ** 4)]
            if change.answers and "/wait" in change.path and random.random() < 0.5:
                status, body = await self.ask("GET", f"/rooms/{change.room}/join?op={change.op}", seconds=5)
                if status == 200:
                    change.answers.append((now(), self.saw(change.room, body)))
            elif change.answers:
                await self.attempt(change, 5)

    async def read(self) -> None:
        while self.runs:
            floor = self.floor[room := random.choice(self.rooms)]
            status, body = await self.ask("GET", f"/rooms/{room}/last", seconds=5)
            if status == 200:
                self.reads.append((room, floor, self.saw(room, body)))
            await asyncio.sleep(0.03)

    async def visit(self, room: str, seconds: float) -> None:
        while self.runs:
            visit = Visit(room, next(self.ops), self.floor[room])
            try:
                async with self.http.ws_connect(f"{random.choice(self.urls)}/rooms/{room}/socket?op={visit.op}") as socket:
                    self.visits.append(visit)
                    talk = asyncio.create_task(self.talk(socket, now() + random.uniform(0.2, 2) * seconds))
                    try:
                        async for message in socket:
                            if message.type == aiohttp.WSMsgType.TEXT:
                                visit.lines.append(self.saw(room, json.loads(message.data)))
                    finally:
                        talk.cancel()
                        visit.close = now(), socket.close_code
                        self.counts[f"close {socket.close_code}"] += 1
            except FAILURES:
                self.counts["no socket"] += 1
            await asyncio.sleep(0.5)

    async def talk(self, socket: Any, until: float) -> None:
        try:
            for number in itertools.count(1):
                if now() > until or not self.runs:
                    break
                await socket.send_str(str(number))
                await asyncio.sleep(0.3)
            await asyncio.shield(socket.close())
        except FAILURES:
            pass

    def start(self, waiters: int) -> list[asyncio.Task[None]]:
        jobs = [self.write("add", "call", "send") for _ in range(8)] + [self.write("wait") for _ in range(waiters)]
        jobs += [it() for it in (self.repeat, self.read) for _ in range(4)]
        jobs += [self.visit(room, seconds) for room in self.rooms for seconds in (8, 200)]
        return [asyncio.create_task(it) for it in jobs]

    async def diaries(self) -> dict[str, list[Line]]:
        found: dict[str, list[Line]] = {room: [] for room in self.rooms}
        deadline = now() + 90
        for room, lines in found.items():
            while now() < deadline:
                status, body = await self.ask("GET", f"/rooms/{room}/diary?after={len(lines)}")
                if status == 200:
                    lines += [Line(**it) for it in body["lines"]]
                    if len(body["lines"]) < 5000:
                        break
                else:
                    await asyncio.sleep(0.3)
            else:
                raise TimeoutError(f"the diary of {room} cannot be read: {status} {body}")
        return found
