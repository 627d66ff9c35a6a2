#!/usr/bin/env python3
"""Leaves many shards alone with a timer each, and hurts nodes meanwhile. No request may be needed for a timer to fire in time.

It exits with 1 if a promise broke. It judges by the clock, with three seconds to spare.
"""
import asyncio, signal, sys, tempfile, time
from stage import Cluster, ask, build, require

THINGS, LATE_MILLIS_MAX = 150, 3000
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

    for fault in nothing, kill, pause, lagging_follower:
        require(await cluster.is_whole(), "the cluster is not whole")
        if fault is lagging_follower:
            await pause()
        names = [f"{fault.__name__}{number}" for number in range(THINGS)]
        answers = await asyncio.gather(
            *(ask(cluster.port("n1"), "POST", f"/t/{name}?op=1&how=wake&in={17000 + 20 * number}", name) for number, name in enumerate(names))
        )
        require(all(status == 200 for status, _ in answers), "a timer was not set")
        cluster.signal("n3", signal.SIGCONT)
        await asyncio.sleep(13)
        await fault()
        await asyncio.sleep(12)
        audits = [await ask(cluster.port("n1"), "GET", f"/t/{name}/audit") for name in names]
        late = [it["lateMillis"] if status == 200 and it["fired"] == 1 else float("inf") for status, it in audits]
        print(time.strftime("%T"), fault.__name__, "latest:", sorted(late)[-3:], "ms")
        if max(late) > LATE_MILLIS_MAX:
            broken.append(fault.__name__)
        cluster.signal("n3", signal.SIGCONT)
        if fault in (kill, lagging_follower):
            cluster.start("n2")


with tempfile.TemporaryDirectory() as folder, Cluster(folder + "/cluster", build(folder, "a"), "--shards", "256") as cluster:
    asyncio.run(play(cluster))
print(f"FAIL: {broken}" if broken else "PASS")
sys.exit(bool(broken))
