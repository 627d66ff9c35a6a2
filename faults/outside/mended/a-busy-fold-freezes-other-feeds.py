#!/usr/bin/env python3
"""One object's feed must not stop the watchers of other objects, however busy it is.

A shop's fold takes about a millisecond. It has one watcher, and 50 changes a second as a control, and then 2,000.
Eight watchers on the same node follow a tiny shop, which changes ten times a second. None may go without a frame for seven seconds,
after which clients leave. But a thread that serves watchers folds until the busy feed's queue is empty, and it never is.
Run it from the root of a built checkout. See journal/bugs/a-feeds-backlog-was-charged-as-one-call.md.
"""
import asyncio
import importlib
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "replay"))
prices: Any = importlib.import_module("prices")
stage = prices.stage

SECONDS, SILENCE_MAX = 30, 7


async def check(folder: Path) -> int:
    with stage.Cluster(folder / "cluster", prices.build(folder), "--shards", "4", heap="1g") as cluster:
        stage.require(await cluster.is_whole(), "the cluster did not start")
        port = cluster.port("n1")

        async def change(shop: str, changes: int, times: int, pause: float) -> None:
            connection, began = stage.Connection(port), time.monotonic()
            for done in range(times):
                if pause and time.monotonic() > began + SECONDS:
                    break
                await asyncio.sleep(began + done * pause - time.monotonic())
                stage.require((await connection.ask("POST", f"/shops/{shop}?changes={changes}"))[0] == 204, "a change failed")
            connection.close()

        await change("a", 5_000, 10, 0)
        busy, others = prices.Watcher(), [prices.Watcher() for _ in range(8)]
        following = [asyncio.create_task(busy.follow(port)), *(asyncio.create_task(it.follow(port, "/shops/tiny")) for it in others)]
        for watcher in busy, *others:
            stage.require(await watcher.reaches(0), "no first view: " + watcher.ending)
        for rate in 50, 2_000:
            load = asyncio.gather(change("a", 10, SECONDS * rate // 10, 10 / rate), change("tiny", 1, SECONDS * 10, 0.1))
            silences = [0.0] * len(others)
            while not load.done():
                await asyncio.sleep(0.1)
                silences = [max(most, time.monotonic() - it.heard_at) for most, it in zip(silences, others)]
            await load
            endings = {it.ending for it in (busy, *others) if it.ending}
            print(f"At {rate} changes a second, the tiny shop's watchers heard nothing for", *(f"{it:.1f}" for it in silences), "s.", *endings)
            stage.require(max(silences) < SILENCE_MAX or rate > 50, "the control failed")
        for task in following:
            task.cancel()
        return int(max(silences) >= SILENCE_MAX)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        sys.exit(asyncio.run(check(Path(temporary))))
