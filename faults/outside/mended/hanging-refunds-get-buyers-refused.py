#!/usr/bin/env python3
"""Refunds that hang must get no buyers refused, also if a few of them are answered.

The provider speaks HTTP/1.1, allows 80 connections, and approves each charge in 0.2 s. 100 buyers a second need 20 of those.
One in five gives the seat back, and nine in ten attempts at a refund get no answer. With --control none gets any.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import random
import sys
from collections.abc import Callable

from staging.checkout import Buyers, Name, Provider
from staging.lib import Cluster
from staging.rig import staged

RATE, LINES = 100, 80
ANSWERED_PART = 0 if "--control" in sys.argv else 0.1


class FewLines(Provider):
    lines = 0

    async def decide(self, body: bytes, is_open: Callable[[], bool]) -> tuple[int, bytes]:
        if b"buyer" not in body and random.random() >= ANSWERED_PART:
            while is_open():
                await asyncio.sleep(0.02)
        return await super().decide(body, is_open)

    async def serve1(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.lines >= LINES:
            writer.close()
            return
        self.lines += 1
        await super().serve1(reader, writer)
        self.lines -= 1


async def till(_: Name) -> int:
    await asyncio.sleep(0.2)
    return 200


async def main() -> int:
    url = await FewLines(till).listen(h2c=False)
    flags = "--nodes", "3", "--shards", "1", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000, "holdMillis": 10_000})
        early = await buyers.crowd("gala", RATE, 8)

        async def give_back() -> None:
            for ask in early:
                await asyncio.gather(buyers.send("DELETE", f"/shows/gala/holds/{ask.hold}"), asyncio.sleep(5 / RATE))

        giving_back = asyncio.create_task(give_back())
        await buyers.crowd("gala", RATE, 25)
        asks = await buyers.crowd("gala", RATE, 20)
        giving_back.cancel()
        await asyncio.sleep(11)
        states = await buyers.states("gala")
    ends = collections.Counter(states.get(it.hold, str(it.status)) for it in asks)
    print("the buyers who came after 25 s of that:", dict(ends))
    staged(ends.keys() <= {"paid", "held", "expired", "429"}, "something else went wrong")
    return int(ends["paid"] < 0.9 * len(asks))


sys.exit(asyncio.run(main()))
