#!/usr/bin/env python3
"""Deploys a good jar while one node of an earlier build's cluster has been upgraded. Three bad requests must not undo that.

    unshare -n sh -c 'ip link set lo up; faults/outside/tally/mixed-deploy.py ../earlier-checkout'

It exits with 1 if they do, and with 2 if it could not be staged.
"""
import asyncio
import contextlib
import os
import signal
import sys
import tempfile
from stage import Cluster, ask, build, require, within

OLD, NEW = os.path.abspath(sys.argv[1]), os.getcwd()


async def restart(cluster, name, checkout):
    cluster.signal(name, signal.SIGKILL)
    await asyncio.sleep(2)
    cluster.start(name, [word.replace(OLD + "/", checkout + "/") for word in cluster.nodes[name]["command"]])
    require(await cluster.is_whole(), name + " did not come back")


async def play(cluster, jar):
    await restart(cluster, "n3", NEW)
    await restart(cluster, "n2", OLD)
    code, said = await cluster.command("deploy", jar)
    require(code == 0, said)
    owners = {thing: await cluster.owner(thing) for thing in (f"x{number}" for number in range(60))}
    at_new, at_old = ([thing for thing, owner in owners.items() if (owner == "n3") == is_new] for is_new in (True, False))
    require(at_new and at_old, "nodes of one build own everything")
    for thing in at_old * 5:
        require((await ask(cluster.port("n1"), "POST", f"/t/{thing}?op=1"))[0] == 200, "a good request failed")
    await asyncio.sleep(5)
    for _ in range(3):
        require((await ask(cluster.port("n1"), "POST", f"/t/{at_new[0]}?op=2&how=throw"))[0] == 500, "a bad request passed")

    async def has_gone_back():
        return (await ask(cluster.port("n1"), "GET", f"/t/{at_old[0]}"))[1]["jar"] != "b"

    return await within(15, has_gone_back)


with tempfile.TemporaryDirectory() as folder:
    with contextlib.chdir(OLD):
        first, second = build(folder, "a"), build(folder, "b")
        cluster = Cluster(folder + "/cluster", first, "--shards", "12")
    with cluster:
        is_undone = asyncio.run(play(cluster, second))
print("FAIL: the cluster went back" if is_undone else "PASS")
sys.exit(bool(is_undone))
