#!/usr/bin/env python3
"""A provider that loses one second's charges, and is well otherwise, must be sent the next ones at once. So it must the second time.

It speaks HTTP/1.1, and has no limit. 100 buyers a second ask for holds of 5 s. No node is hurt.
The charges that come in one second get no answer, and 20 s later that happens again. With --control it happens only the second time.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import sys

from staging.checkout import Buyers, Name, Provider, now
from staging.lib import Cluster
from staging.rig import staged

RATE, HOLD_SECONDS = 100, 5


async def main() -> int:
    deaf_until = now()

    async def till(_: Name) -> int:
        await asyncio.sleep(60 if now() < deaf_until else 0.2)
        return 200

    provider = Provider(till)
    url = await provider.listen(h2c=False)
    flags = "--nodes", "3", "--shards", "1", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000, "holdMillis": HOLD_SECONDS * 1000})
        await buyers.crowd("gala", RATE, 5)
        deaf_until = now() + (0 if "--control" in sys.argv else 1)
        await buyers.crowd("gala", RATE, 20)
        deaf_until = now() + 1
        await buyers.crowd("gala", RATE, 1.5)
        asks = await buyers.crowd("gala", RATE, 15)
        await asyncio.sleep(HOLD_SECONDS + 2)
        states = await buyers.states("gala")
    ends = collections.Counter(states.get(it.hold, str(it.status)) for it in asks)
    times = sorted(it for it in provider.came.values() if it > deaf_until - 1)
    gap = max(later - it for it, later in zip(times, times[1:]))
    print(f"The buyers who came once the provider was well: {dict(ends)}. It got no new charge for {gap:.1f} s.")
    staged(ends.keys() <= {"paid", "held", "expired", "429"}, "something else went wrong")
    return int(ends["paid"] < 0.95 * len(asks))


sys.exit(asyncio.run(main()))
