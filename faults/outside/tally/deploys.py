#!/usr/bin/env python3
"""Checks which jar a node runs after awkward deploys, against the table in docs/upgrading.md.

Name the cases to run only those. It exits with 1 if a promise broke, and with 2 if it could not be staged.
"""
import asyncio
import os
import shutil
import signal
import sys
import tempfile
import time
from stage import PROVIDER_PORT, Cluster, ask, build, provide, require, within

broken = []


def expect(holds, otherwise):
    if not holds:
        print("BROKEN", otherwise)
        broken.append(otherwise)


async def say(cluster, *words):
    began = time.monotonic()
    code, said = await cluster.command(*words)
    print(f"  {' '.join(words)[-40:]}: {code} in {time.monotonic() - began:.0f} s: {said[-300:].splitlines()[-2:]}")
    return code


async def expect_all_run(cluster, jar, when):
    expect(await cluster.is_whole(), "the cluster is not whole " + when)
    await asyncio.sleep(3)
    answers = [await ask(cluster.port("n1"), "GET", f"/t/x{number}") for number in range(60)]
    found = {it["jar"] if status == 200 else status for status, it in answers}
    expect(found == {jar}, f"{when}, objects are served by {found} and not by {jar} alone")
    if found != {jar}:
        print((await cluster.command("status"))[1])


async def stop(cluster, *names):
    for name in names:
        cluster.signal(name, signal.SIGKILL)
    await asyncio.sleep(1)


async def let_it_own(cluster):
    """Hands n3 some shards, so that its jar shows."""
    await cluster.is_whole()
    for name in "n2", "n1":
        await stop(cluster, name)
        await asyncio.sleep(2)
        cluster.start(name)
        await cluster.is_whole()


async def away_for_a_rollback(cluster, jars, own):
    require(await say(cluster, "deploy", jars["c"]) == 0, "no deploy")
    await stop(cluster, "n3")
    shutil.copy(jars["b"], own)
    require(await say(cluster, "deploy", own) == 0 == await say(cluster, "deploy", "--rollback"), "no deploy")
    cluster.start("n3")
    await let_it_own(cluster)
    await expect_all_run(cluster, "c", "after n3 missed a deploy and its rollback")


async def restart_after_a_stopped_deploy(cluster, jars, own):
    require(await say(cluster, "deploy", jars["b"]) == 0, "no deploy")
    shutil.copy(jars["failing"], own)
    deploy = asyncio.create_task(say(cluster, "deploy", own))
    while not deploy.done():
        await asyncio.gather(*(ask(cluster.port("n1"), "POST", f"/t/y{time.time_ns()}{number}") for number in range(5)))
        await asyncio.sleep(0.05)
    expect(deploy.result() != 0, "a jar whose every write fails was deployed")
    await stop(cluster, "n3")
    cluster.start("n3")
    await let_it_own(cluster)
    await expect_all_run(cluster, "b", "after a stopped deploy and restarts")


async def large_jar_and_an_empty_disk(cluster, jars, own):
    await stop(cluster, "n3")
    cluster.wipe("n3")
    expect(await say(cluster, "deploy", jars["large"]) == 0, "a large jar is not deployed")
    await stop(cluster, "n1", "n2")
    cluster.start("n3")
    await asyncio.sleep(3)
    cluster.start("n1")
    cluster.start("n2")
    await expect_all_run(cluster, "large", "after all restarted")
    expect(await say(cluster, "deploy", "--rollback") == 0, "no rollback")
    await expect_all_run(cluster, "a", "after the rollback")


async def node_that_sleeps_through_a_deploy(cluster, jars, own):
    require(await say(cluster, "deploy", jars["b"]) == 0, "no deploy")
    cluster.signal("n3", signal.SIGSTOP)
    expect(await say(cluster, "deploy", jars["c"]) == 0, "a paused node stops a deploy")
    cluster.signal("n3", signal.SIGCONT)
    await expect_all_run(cluster, "c", "after n3 slept through a deploy")
    expect(await say(cluster, "deploy", "--rollback") == 0, "no rollback")
    await expect_all_run(cluster, "b", "after the rollback")


async def expect_all_settle(cluster, things, when):
    async def settled(thing):
        status, it = await ask(cluster.port("n1"), "GET", f"/t/{thing}/audit", timeout=3)
        return status == 200 and not it["timers"] and not it["calls"]

    async def all_settled():
        return all(await asyncio.gather(*map(settled, things)))

    began = time.monotonic()
    expect(await within(75, all_settled), "objects are still shut or behind " + when)
    print(f"  settled in {time.monotonic() - began:.0f} s", (await cluster.command("parked"))[1][:600])


async def waiting_objects_resume(cluster, jars, own):
    require(await say(cluster, "deploy", jars["wide"]) == 0, "no deploy")
    things = [f"{kind}{number}" for kind in ("call", "timer") for number in range(10)]
    for thing in things:
        await ask(cluster.port("n1"), "POST", f"/t/{thing}?op=1&how=wake&in=12000&steps=0")
    require(await say(cluster, "deploy", "--rollback") == 0, "no rollback")
    await asyncio.start_server(provide, "127.0.0.1", PROVIDER_PORT)
    await asyncio.sleep(15)
    require((await ask(cluster.port("n1"), "POST", "/t/timer0?op=2"))[0] in (429, 503), "nothing waits")
    expect(await say(cluster, "deploy", jars["wide"]) == 0, "the jar that objects wait for is not deployed")
    await expect_all_settle(cluster, things, "under the jar that they waited for")


async def rollback_of_a_jar_that_hangs(cluster, jars, own):
    require(await say(cluster, "deploy", jars["hanging"]) == 0, "no deploy")
    things = [f"x{number}" for number in range(24)]
    paths = [f"/t/{thing}?op={number}" for number, thing in enumerate(things)]
    await asyncio.gather(*(ask(cluster.port("n1"), "POST", path, "k", timeout=4) for path in paths))
    expect(await say(cluster, "deploy", "--rollback") == 0, "a jar that hangs is not rolled back")
    await expect_all_settle(cluster, things, "after the rollback of a jar that hung")
    counts = [(await ask(cluster.port("n1"), "POST", path, "k"))[1] for path in paths]
    expect(all(it and it.get("n") == 1 for it in counts), f"repeats got {counts}")


async def coordinator_killed_half_way(cluster, jars, own):
    coordinator = cluster.file["coordinators"][0]
    cluster.handles["c1"] = os.pidfd_open(coordinator["pid"])
    for jar, seconds in ("b", 3), ("c", 7):
        deploy = asyncio.create_task(say(cluster, "deploy", jars[jar]))
        await asyncio.sleep(seconds)
        await stop(cluster, "c1")
        await asyncio.sleep(12)
        cluster.start("c1", coordinator["command"])
        await deploy
        await cluster.is_whole()
        expect(await say(cluster, "deploy", jars[jar]) == 0, "the repeated deploy fails")
        await expect_all_run(cluster, jar, "after the coordinator came back")


def with_mark(components, values):
    """Every write, timer and answer reads a cell that the last write has filled."""

    def edit(source):
        source = source.replace("record Op(", f"record Mark({components}) {{}}\n record Op(")
        source = source.replace("final Timers timers;", "final Timers timers; final Cell<Mark> mark;")
        source = source.replace("this.self = self;", 'this.self = self; mark = self.cell("mark", Mark.class);')
        source = source.replace("fired.next();", "fired.next(); mark.get();").replace("asked.remove(", "mark.get(); asked.remove(")
        return source.replace("n.next();", f"n.next(); mark.get(); mark.set(new Mark({values}));")

    return edit


class Jars(dict):
    """Builds each jar when it is first needed."""

    EDITS = {
        "a": with_mark("long op", "op"),
        "wide": with_mark("long op, String note", 'op, "filled"'),
        "failing": lambda source: Jars.EDITS["a"](source).replace('how.endsWith("throw")', "op >= 0"),
        "hanging": lambda source: Jars.EDITS["a"](source).replace(
            "Reply reply = read(r);", "while (op >= 0) if (op > 3) java.util.concurrent.locks.LockSupport.park(); Reply reply = read(r);"
        ),
    }

    def __init__(self, folder):
        self.folder = folder

    def __missing__(self, name):
        self[name] = build(self.folder, name, self.EDITS.get(name, self.EDITS["a"]), 200 << 20 if name == "large" else 0)
        return self[name]


CASES = [
    away_for_a_rollback,
    restart_after_a_stopped_deploy,
    waiting_objects_resume,
    rollback_of_a_jar_that_hangs,
    coordinator_killed_half_way,
    large_jar_and_an_empty_disk,
    node_that_sleeps_through_a_deploy,
]
with tempfile.TemporaryDirectory() as folder:
    jars = Jars(folder)
    for case in CASES:
        if case.__name__ in sys.argv[1:] or not sys.argv[1:]:
            print(case.__name__)
            own = shutil.copy(jars["a"], folder + "/app.jar")
            with Cluster(f"{folder}/{case.__name__}", own, "--shards", "12") as cluster:
                asyncio.run(case(cluster, jars, own))
print("FAIL" if broken else "PASS")
sys.exit(bool(broken))
