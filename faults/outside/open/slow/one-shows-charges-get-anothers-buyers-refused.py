#!/usr/bin/env python3
"""A provider that has room for any number of charges must not get the buyers of a sound show refused.

The gala has holds of two minutes, and 100 buyers a second. Nothing queues anywhere, and no node is hurt.
The provider takes 4 s for three charges in ten, and 50 ms for the rest. Another show sells one hold of 2 s each second.
With --failing the provider is always quick, and fails 3% of attempts, and all of the other show's, which has 200 buyers a second.
With --control the other show sells nothing.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import random
import sys

from staging.checkout import Buyers, Name, Provider
from staging.lib import Cluster
from staging.rig import staged

IS_FAILING, IS_CONTROL = "--failing" in sys.argv, "--control" in sys.argv
RATE, SECONDS = 100, 20


async def till(name: Name) -> int:
    await asyncio.sleep(4 if not IS_FAILING and random.random() < 0.3 else 0.05)
    return 503 if IS_FAILING and (name[0] == "other" or random.random() < 0.03) else 200


async def main() -> int:
    url = await Provider(till).listen(h2c=True)
    flags = "--nodes", "3", "--shards", "1", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000})
        await buyers.send("PUT", "/shows/other", {"seats": 100_000, "holdMillis": 120_000 if IS_FAILING else 2000})
        await buyers.crowd("gala", RATE / 5, 3)
        others = 0 if IS_CONTROL else 200 if IS_FAILING else 1
        asks, _ = await asyncio.gather(buyers.crowd("gala", RATE, SECONDS), buyers.crowd("other", others, SECONDS))
        await asyncio.sleep(6)
        states = await buyers.states("gala")
    ends = collections.Counter(states.get(it.hold, str(it.status)) for it in asks)
    staged(ends.keys() <= {"paid", "held", "429"}, f"something else went wrong: {ends}")
    print("the gala's buyers:", dict(ends))
    return int(ends["429"] > len(asks) / 20)


sys.exit(asyncio.run(main()))
