#!/usr/bin/env python3
"""A provider that works off a queue at its own pace must not have most granted holds expire.

It serves 20 charges a second, in order, and 1,000 buyers a second suddenly ask for holds of 10 s. With --control only 60 do.
See journal/bugs/a-crowd-swamps-a-small-provider.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import sys
import traceback

from staging.checkout import Buyers, Name, Provider, now
from staging.lib import Cluster

PACE, HOLD_SECONDS = 20, 10


async def main() -> int:
    free_at = now()

    async def till(_: Name) -> int:
        nonlocal free_at
        free_at = max(free_at, now()) + 1 / PACE
        await asyncio.sleep(free_at - now() + 0.1)
        return 200

    url = await Provider(till).listen(h2c=True)
    flags = "--nodes", "3", "--shards", "3", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000, "holdMillis": HOLD_SECONDS * 1000})
        await buyers.crowd("gala", PACE / 2, 5)
        asks = await buyers.crowd("gala", 60 if "--control" in sys.argv else 1000, 30)
        await asyncio.sleep(HOLD_SECONDS + 2)
        states = await buyers.states("gala")
    ends = collections.Counter(states[it.hold] for it in asks if it.hold)
    print(f"of {len(asks)} requests, the granted ones ended as {dict(ends)}")
    return int(ends["expired"] > ends["paid"]) if ends else 2


try:
    sys.exit(asyncio.run(main()))
except Exception:
    traceback.print_exc()
    sys.exit(2)
