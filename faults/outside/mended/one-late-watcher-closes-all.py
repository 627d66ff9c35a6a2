#!/usr/bin/env python3
"""A watcher that falls behind must catch up, by a whole view if need be, and harm no other.

A market has 120,000 quotes, which are 12 MB of JSON, and 40,000 changes a second. One of its two watchers stops reading: for 2 s as a control,
and then for 12 s. The node merges all that it has missed into one message, which passes the limit of 32 MiB, and that ends the feed for everybody.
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

RATE, CHANGES = 40_000, 1_000


async def check(folder: Path) -> int:
    with stage.Cluster(folder / "cluster", prices.build(folder), "--shards", "4", heap="1g") as cluster:
        stage.require(await cluster.is_whole(), "the cluster did not start")
        port = cluster.port("n1")
        connection = stage.Connection(port)

        async def change(seconds: float) -> int:
            began, times = time.monotonic(), int(seconds * RATE / CHANGES)
            for done in range(times):
                await asyncio.sleep(began + done * CHANGES / RATE - time.monotonic())
                stage.require((await connection.ask("POST", f"/markets/a?changes={CHANGES}"))[0] == 204, "a change failed")
            return times * CHANGES

        await change(5)
        steady, late = prices.Watcher(), prices.Watcher()
        following = [asyncio.create_task(it.follow(port, "/markets/a")) for it in (steady, late)]
        stage.require(await steady.reaches(0) and await late.reaches(0), "no first view: " + steady.ending)
        for pause in 2, 12:
            wanted = steady.version + await change(5)
            late.reads_from = time.monotonic() + pause
            wanted += await change(pause + 5)
            is_served = await steady.reaches(wanted) and await late.reaches(wanted)
            print(f"After one watcher's pause of {pause} s it is {late.ending or 'open'}, and the other is {steady.ending or 'open'}.")
            stage.require(is_served or pause > 2, "the control failed")
        for task in following:
            task.cancel()
        return int(not is_served)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        sys.exit(asyncio.run(check(Path(temporary))))
