#!/usr/bin/env python3
"""A provider that takes 100 charges a second, and turns the rest away, must get no holds that it cannot charge.

400 buyers a second ask for holds of 10 s. The provider answers the surplus with 429. With --hangs-up it allows 20 connections,
and closes each further one unread after 1.5 s. With --ignores it leaves those open and unread, and the first 15 s are excused.
With --shows=N the buyers are spread over so many shows.
See journal/bugs/a-service-that-sheds-its-surplus.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import sys
import traceback

from staging.checkout import Buyers, Name, Provider, now
from staging.lib import Cluster

PACE, RATE, HOLD_SECONDS, JUDGED_SECONDS, ANSWER_SECONDS = 100, 400, 10, 25, 0.2
IGNORES = "--ignores" in sys.argv
HANGS_UP = "--hangs-up" in sys.argv or IGNORES
SHOWS = [f"gala{it}" for it in range(next((int(it[8:]) for it in sys.argv if it.startswith("--shows=")), 1))]


class FewLines(Provider):
    lines = 0

    async def serve1(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if HANGS_UP and self.lines >= PACE * ANSWER_SECONDS:
            await asyncio.sleep(20 if IGNORES else 1.5)
            writer.close()
            return
        self.lines += 1
        await super().serve1(reader, writer)
        self.lines -= 1


async def main() -> int:
    free_at = now()

    async def till(_: Name) -> int:
        nonlocal free_at
        if free_at > now() + 0.1 and not HANGS_UP:
            return 429
        free_at = max(free_at, now()) + 1 / PACE
        await asyncio.sleep(ANSWER_SECONDS)
        return 200

    provider = FewLines(till)
    url = await provider.listen(h2c=False)
    flags = "--nodes", "3", "--shards", "3", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        for show in SHOWS:
            await buyers.send("PUT", f"/shows/{show}", {"seats": 100_000, "holdMillis": HOLD_SECONDS * 1000})
        await buyers.crowd(SHOWS, PACE / 4, 5)
        await buyers.crowd(SHOWS, RATE, 15 if IGNORES else 5)
        asks = await buyers.crowd(SHOWS, RATE, JUDGED_SECONDS)
        await asyncio.sleep(HOLD_SECONDS + 2)
        states = {show: await buyers.states(show) for show in SHOWS}
    granted = [it for it in asks if it.hold]
    late = sum(provider.approved.get((it.show, it.hold), float("inf")) > it.at + HOLD_SECONDS for it in granted)
    ends = collections.Counter(states[it.show][it.hold] for it in granted)
    print(f"of {len(asks)} requests, the granted ones ended as {dict(ends)}, and {late} were not charged in their time")
    return int(late > len(granted) / 20 or ends["paid"] < PACE * JUDGED_SECONDS / 2) if granted else 2


try:
    sys.exit(asyncio.run(main()))
except Exception:
    traceback.print_exc()
    sys.exit(2)
