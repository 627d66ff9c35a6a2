#!/usr/bin/env python3
"""The successor of an owner that is paused with nearly all of its provider's connections must grant no hold that it cannot charge.

The provider allows 100 connections and answers in 0.4 s. 300 buyers a second, more than it carries, ask for holds of 3 s.
The owner is paused for 8 s. With --control the provider has no limit.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import signal
import sys

from staging.checkout import Buyers, Name, Provider, now
from staging.lib import Cluster, signal_to
from staging.rig import staged

RATE, LINES = 300, 10_000 if "--control" in sys.argv else 100


class FewLines(Provider):
    lines = 0

    async def serve1(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.lines >= LINES:
            writer.close()
            return
        self.lines += 1
        await super().serve1(reader, writer)
        self.lines -= 1


async def till(_: Name) -> int:
    await asyncio.sleep(0.4)
    return 200


async def main() -> int:
    url = await FewLines(till).listen(h2c=False)
    flags = "--nodes", "3", "--shards", "1", "--heap", "600m", "--payments", url, "--node-option=--rehearsal=0s"
    with await asyncio.to_thread(Cluster, "cluster", *flags) as cluster:
        owner = cluster.where("show", "gala")["owner"]
        buyers = Buyers([cluster.port(it) for it in cluster.nodes if it != owner])
        await buyers.send("PUT", "/shows/gala", {"seats": 100_000, "holdMillis": 3_000})
        await buyers.crowd("gala", RATE / 10, 4)
        await buyers.crowd("gala", RATE, 10)
        staged(cluster.where("show", "gala")["owner"] == owner, "the show has moved")
        signal_to(cluster.nodes[owner]["pid"], signal.SIGSTOP)
        paused_at = now()
        asks = await buyers.crowd("gala", RATE, 8)
        signal_to(cluster.nodes[owner]["pid"], signal.SIGCONT)
        await asyncio.sleep(8)
        states = await buyers.states("gala")
    ends = collections.Counter(states.get(it.hold, str(it.status)) for it in asks)
    lost = collections.Counter(int(it.at - paused_at) for it in asks if states.get(it.hold) == "expired")
    print(f"the buyers of the pause: {dict(ends)}. Expired, by the second in which they came: {dict(lost)}")
    return int(ends["expired"] > 0)


sys.exit(asyncio.run(main()))
