#!/usr/bin/env python3
"""A provider that is down must hold up no write, also after a takeover.

For 25 s its balancer accepts connections and closes them, as one with no live server does. The owner is killed after the first five.
100 buyers a second ask for holds of two minutes, all of which can be charged in time. With --control the owner lives.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import sys

from staging.checkout import Buyers, Name, Provider
from staging.lib import Cluster
from staging.rig import staged

RATE = 100


class Balanced(Provider):
    is_down = False
    lines: list[asyncio.StreamWriter] = []

    async def serve1(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.is_down:
            writer.close()
        else:
            self.lines.append(writer)
            await super().serve1(reader, writer)


async def till(_: Name) -> int:
    await asyncio.sleep(0.2)
    return 200


async def main() -> int:
    provider = Balanced(till)
    url = await provider.listen(h2c=False)
    flags = "--nodes", "3", "--shards", "1", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        owner = cluster.where("show", "gala")["owner"]
        buyers = Buyers([cluster.port(it) for it in cluster.nodes if it != owner])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000})
        await buyers.crowd("gala", RATE, 5)
        provider.is_down = True
        for line in provider.lines:
            line.close()
        await buyers.crowd("gala", RATE, 5)
        staged(cluster.where("show", "gala")["owner"] == owner, "the show has moved")
        if "--control" not in sys.argv:
            cluster.kill(owner)
        await buyers.crowd("gala", RATE, 5)
        asks = await buyers.crowd("gala", RATE, 15)
        provider.is_down = False
        await asyncio.sleep(15)
        states = await buyers.states("gala")
    ends = collections.Counter(states.get(it.hold, str(it.status)) for it in asks)
    print("the buyers of the outage's last 15 s:", dict(ends))
    staged(ends.keys() <= {"paid", "held", "429"}, "something else went wrong")
    return int(ends["429"] > len(asks) / 20)


sys.exit(asyncio.run(main()))
