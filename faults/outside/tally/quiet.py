#!/usr/bin/env python3
"""Leaves many shards alone with a timer each, and hurts nodes meanwhile. No request may be needed for a timer to fire in time.

With --disks it empties each node's disk in turn instead. It exits with 1 if a promise broke. It judges by the clock, with three seconds to spare.
"""
import asyncio
import signal
import sys
import tempfile
import time
from stage import Cluster, ask, build, require

THINGS, BUSY, LATE_MILLIS_MAX = 150, 12, 3000
broken = []


async def play(cluster):
    async def nothing():
        pass

    async def kill():
        cluster.signal("n2", signal.SIGKILL)

    async def pause():
        cluster.signal("n3", signal.SIGSTOP)

    async def lagging_follower():
        """n3 slept through the timers' setting, and must have caught up unasked to replace n2."""
        await kill()

    async def kill_while_young():
        """Some objects have cancelled so many timers that their newest are only in the owner's memory and the log."""
        await kill()

    for fault in kill_while_young, nothing, kill, pause, lagging_follower:
        require(await cluster.is_whole(), "the cluster is not whole")
        if fault is lagging_follower:
            await pause()
        names = [f"{fault.__name__}{number}" for number in range(THINGS)]
        for name in names[:BUSY] * 2:
            await ask(cluster.port("n1"), "POST", f"/t/{name}?op=2&steps=700")
        paths = [f"/t/{name}?op=1&how=wake&in={17000 + 20 * number}" for number, name in enumerate(names)]
        answers = await asyncio.gather(*(ask(cluster.port("n1"), "POST", path, name) for path, name in zip(paths, names)))
        require(all(status == 200 for status, _ in answers), "a timer was not set")
        cluster.signal("n3", signal.SIGCONT)
        quiet_seconds = 0 if fault is kill_while_young else 13
        await asyncio.sleep(quiet_seconds)
        await fault()
        await asyncio.sleep(25 - quiet_seconds)
        audits = [await ask(cluster.port("n1"), "GET", f"/t/{name}/audit") for name in names]
        late = [it["lateMillis"] if status == 200 and it["fired"] and not it["timers"] else float("inf") for status, it in audits]
        print(time.strftime("%T"), fault.__name__, "latest:", sorted(late)[-3:], "ms")
        if max(late) > LATE_MILLIS_MAX:
            broken.append(fault.__name__)
        cluster.signal("n3", signal.SIGCONT)
        if fault in (kill_while_young, kill, lagging_follower):
            cluster.start("n2")
    broken.extend((await ask(cluster.port("n1"), "GET", "/t/surprises/audit"))[1]["surprises"])


async def empty_each_disk(cluster):
    """Only the cluster's own word says that the quiet shards have been copied again."""
    for number in range(THINGS):
        require((await ask(cluster.port("n1"), "POST", f"/t/kept{number}?op=1", "k"))[0] == 200, "a write was refused")
    await asyncio.sleep(12)
    for name in cluster.nodes:
        cluster.signal(name, signal.SIGKILL)
        await asyncio.sleep(1)
        cluster.wipe(name)
        cluster.start(name)
        if not await cluster.is_whole(90):
            broken.append(f"not whole after {name} was emptied")
            return
        print(time.strftime("%T"), name, "was emptied and filled")
    answers = [await ask(cluster.port("n1"), "GET", f"/t/kept{number}") for number in range(THINGS)]
    broken.extend(f"lost: {it}" for status, it in answers if status != 200 or it["n"] != 1)


with tempfile.TemporaryDirectory() as folder, Cluster(folder + "/cluster", build(folder, "a"), "--shards", "256") as cluster:
    asyncio.run(empty_each_disk(cluster) if "--disks" in sys.argv else play(cluster))
print(f"FAIL: {broken}" if broken else "PASS")
sys.exit(bool(broken))
