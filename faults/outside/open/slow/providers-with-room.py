#!/usr/bin/env python3
"""A provider that has room for every charge must get no buyers refused, and no holds expired, whatever its habits.

Usage: providers-with-room.py [HABIT PART], by default flaky 0.8. The provider speaks HTTP/1.1 and has no limit. Holds last 10 s. The habits:
  plain    every charge takes 0.2 s, which is the control
  mixed    PART of the charges take 3 s, and the others 20 ms
  cold     a connection's first call takes PART seconds longer than the usual 0.5 s
  pending  PART of the charges get 503 for their first attempt, and 200 for their next
  always   all charges do, but for PART seconds of the crowd, in which one in ten is taken at once
  twice    the same, but each gets 503 for two attempts
  flaky    PART of all attempts get 503
RATE and ROUNDS in the environment set the buyers a second, and the spells of 10 s. See journal/bugs/refused-attempts-shut-a-sale.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import os
import random
import sys

from staging.checkout import Buyers, Name, Provider
from staging.lib import Cluster
from staging.rig import staged

HABIT, PART = sys.argv[1] if sys.argv[1:] else "flaky", float(sys.argv[2]) if sys.argv[2:] else 0.8
RATE, ROUNDS = int(os.environ.get("RATE", 100)), int(os.environ.get("ROUNDS", 4))
seen: collections.Counter[Name] = collections.Counter()


class Cold(Provider):
    lines = 0

    async def serve1(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.lines += 1
        await asyncio.sleep(PART if HABIT == "cold" else 0)
        await super().serve1(reader, writer)


async def till(name: Name) -> int:
    is_first, is_hit = name not in seen, random.random() < PART
    seen[name] += 1
    is_lucky = is_first and 100 < len(seen) <= 100 + PART * RATE and len(seen) % 10 == 0
    if seen[name] <= {"always": 1, "twice": 2}.get(HABIT, 0) and not is_lucky:
        return 503
    if is_hit and (HABIT == "flaky" or HABIT == "pending" and is_first):
        return 503
    await asyncio.sleep({"mixed": 3 if is_hit else 0.02, "cold": 0.5}.get(HABIT, 0.2))
    return 200


async def main() -> int:
    provider = Cold(till)
    url = await provider.listen(h2c=False)
    flags = "--nodes", "3", "--shards", "1", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000, "holdMillis": 10_000})
        await buyers.crowd("gala", 10, 6)
        rounds = [(await buyers.crowd("gala", RATE, 10), provider.lines) for _ in range(ROUNDS)]
        await asyncio.sleep(11)
        states = await buyers.states("gala")
    ends: collections.Counter[str] = collections.Counter()
    for number, (asks, lines) in enumerate(rounds):
        these = collections.Counter(states.get(it.hold, str(it.status)) for it in asks)
        print(f"from {10 * number} s: {dict(these)}, {lines} connections so far")
        ends += these
    staged(ends.keys() <= {"paid", "held", "expired", "429"}, "something else went wrong")
    return int(ends["paid"] < 0.95 * ends.total())


sys.exit(asyncio.run(main()))
