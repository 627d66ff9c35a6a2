#!/usr/bin/env python3
"""A provider of which one half is backed up must get no holds that this half cannot charge.

Half of the charges are answered at once, and the others are worked off in order, 100 a second, as by two servers behind a balancer.
The gala has holds of ten minutes, and 400 buyers a second. A club sells ten holds of 10 s each second. With --control all charges queue.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import random
import sys

from staging.checkout import Buyers, Name, Provider, now
from staging.lib import Cluster
from staging.rig import staged

PACE, RATE, SECONDS = 100, 400, 35
PROMPT_PART = 0 if "--control" in sys.argv else 0.5


async def main() -> int:
    free_at = now()

    async def till(_: Name) -> int:
        nonlocal free_at
        if random.random() >= PROMPT_PART:
            free_at = max(free_at, now()) + 1 / PACE
            await asyncio.sleep(free_at - now())
        await asyncio.sleep(0.2)
        return 200

    provider = Provider(till)
    url = await provider.listen(h2c="--http1" not in sys.argv)
    flags = "--nodes", "3", "--shards", "1", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000, "holdMillis": 600_000})
        await buyers.send("PUT", "/shows/club", {"seats": 100_000, "holdMillis": 10_000})
        await buyers.crowd("gala", PACE / 4, 4)
        crowds = await asyncio.gather(buyers.crowd("gala", RATE, SECONDS), buyers.crowd("club", 10, SECONDS))
        await asyncio.sleep(12)
        states = [await buyers.states(it) for it in ("gala", "club")]
    gala, club = (collections.Counter(ends.get(it.hold, str(it.status)) for it in asks) for asks, ends in zip(crowds, states))
    print(f"the gala's buyers: {dict(gala)}, the club's: {dict(club)}, the provider's answers: {dict(provider.counts)}")
    staged(gala["paid"] > 0 and (gala + club).keys() <= {"paid", "held", "expired", "429"}, "something else went wrong")
    return int(club["expired"] > club.total() / 20 or provider.counts["abandoned"] > PACE)


sys.exit(asyncio.run(main()))
