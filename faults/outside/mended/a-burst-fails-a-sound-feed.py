#!/usr/bin/env python3
"""A feed whose fold takes a millisecond must survive a burst of changes, and keep its watchers.

The fold copies its view, as the chat's does. Forty requests change 250 prices each: a second apart as a control, and then with no pause.
A relay folds sixteen pushes under one limit of two seconds, so the burst has the feed blamed, and barred for half a minute.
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

REQUESTS, CHANGES = 40, 250


async def check(folder: Path) -> int:
    with stage.Cluster(folder / "cluster", prices.build(folder), "--shards", "4", heap="1g") as cluster:
        stage.require(await cluster.is_whole(), "the cluster did not start")
        port, watcher = cluster.port("n1"), prices.Watcher()

        async def change(changes: int) -> None:
            stage.require((await stage.ask(port, "POST", f"/shops/a?changes={changes}"))[0] == 204, "a change failed")

        for _ in range(10):
            await change(5_000)
        following = asyncio.create_task(watcher.follow(port))
        stage.require(await watcher.reaches(0), "no first view: " + watcher.ending)
        for pause in 1, 0:
            wanted = watcher.version + REQUESTS * CHANGES
            for _ in range(REQUESTS):
                await change(CHANGES)
                await asyncio.sleep(pause)
            began = time.monotonic()
            is_served = await watcher.reaches(wanted)
            print(f"with pauses of {pause} s: at {watcher.version} of {wanted} after {time.monotonic() - began:.1f} s", watcher.ending)
            stage.require(is_served or pause == 0, "the control failed")
        following.cancel()
        if is_served:
            return 0
        ended, again = time.monotonic(), prices.Watcher()
        while again.version < 0 and time.monotonic() - ended < 60:
            await asyncio.sleep(1)
            following = asyncio.create_task(again.follow(port))
            again.ending = ""
            await again.reaches(0)
        print(f"The watcher was {watcher.ending or 'left behind'}, and the node gave no other a view for {time.monotonic() - ended:.0f} s.")
        return 1


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        sys.exit(asyncio.run(check(Path(temporary))))
