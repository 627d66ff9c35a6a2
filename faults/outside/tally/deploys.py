#!/usr/bin/env python3
"""Checks which jar a node runs after awkward deploys, against the table in docs/upgrading.md.

Name the cases to run only those. It exits with 1 if a promise broke, and with 2 if it could not be staged.
"""
import asyncio, shutil, signal, sys, tempfile, time
from stage import Cluster, ask, build, require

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
    await stop(cluster, "n3")
    shutil.copy(jars["b"], own)
    require(await say(cluster, "deploy", own) == 0 == await say(cluster, "deploy", "--rollback"), "no deploy")
    cluster.start("n3")
    await let_it_own(cluster)
    await expect_all_run(cluster, "a", "after n3 missed a deploy and its rollback")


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


async def rollback_that_a_lost_node_follows(cluster, jars, own):
    require(await say(cluster, "deploy", jars["b"]) == 0, "no deploy")
    cluster.signal("n3", signal.SIGSTOP)
    expect(await say(cluster, "deploy", jars["c"]) == 0, "a paused node stops a deploy")
    cluster.signal("n3", signal.SIGCONT)
    await expect_all_run(cluster, "c", "after n3 slept through a deploy")
    expect(await say(cluster, "deploy", "--rollback") == 0, "no rollback")
    await expect_all_run(cluster, "b", "after the rollback")


CASES = [away_for_a_rollback, restart_after_a_stopped_deploy, large_jar_and_an_empty_disk, rollback_that_a_lost_node_follows]
with tempfile.TemporaryDirectory() as folder:
    jars = {name: build(folder, name) for name in "abc"}
    jars["failing"] = build(folder, "failing", lambda source: source.replace('how.endsWith("throw")', "op >= 0"))
    jars["large"] = build(folder, "large", padding=200 << 20)
    for case in CASES:
        if case.__name__ in sys.argv[1:] or not sys.argv[1:]:
            print(case.__name__)
            own = shutil.copy(jars["a"], folder + "/app.jar")
            with Cluster(f"{folder}/{case.__name__}", own, "--shards", "12") as cluster:
                asyncio.run(case(cluster, jars, own))
print("FAIL" if broken else "PASS")
sys.exit(bool(broken))
