#!/usr/bin/env python3
"""A provider that answers every charge in time, however many there are, must not get buyers refused.

200 buyers a second ask for holds of 10 s. The provider's time for a charge goes from 0.1 s to about 7 s, and nothing queues anywhere.
With --control it takes 7 s from the start. See journal/bugs/a-slower-provider-gets-buyers-refused.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import random
import sys
import traceback

from staging.checkout import Buyers, Name, Provider
from staging.lib import Cluster

RATE, HOLD_SECONDS, SLOW_SECONDS = 200, 10, 7.0


async def main() -> int:
    seconds = SLOW_SECONDS if "--control" in sys.argv else 0.1

    async def till(_: Name) -> int:
        await asyncio.sleep(seconds * random.uniform(0.9, 1.1))
        return 200

    url = await Provider(till).listen(h2c=True)
    flags = "--nodes", "3", "--shards", "3", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        buyers = Buyers([cluster.port(it) for it in cluster.nodes])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000, "holdMillis": HOLD_SECONDS * 1000})
        await buyers.crowd("gala", RATE, 5)
        seconds = SLOW_SECONDS
        await buyers.crowd("gala", RATE, 20)
        asks = await buyers.crowd("gala", RATE, 20)
        await asyncio.sleep(HOLD_SECONDS)
        states = await buyers.states("gala")
    ends = collections.Counter(states.get(it.hold, str(it.status)) for it in asks)
    print("from 20 to 40 s after the provider slowed down:", dict(ends))
    if ends.keys() - {"paid", "429"}:
        print("could not be staged: something else went wrong")
        return 2
    return int(ends["429"] > len(asks) / 20)


try:
    sys.exit(asyncio.run(main()))
except Exception:
    traceback.print_exc()
    sys.exit(2)
