#!/usr/bin/env python3
"""Records a sale with replies that wait, sockets, credentials, failing and cancelled calls and guarded timers while a
real cluster is hurt by the faults of promise-check.py, and judges the record.

    faults/outside/features/check.py --seed 1        # from the root of a built checkout, as root

Exit: 0 if all held, 1 if a promise of safety broke, 3 if only a limit on time was missed, and 2 if it could not tell.
"""
import argparse
import asyncio
import importlib
import os
import pickle
import random
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import traceback
from datetime import datetime
from pathlib import Path
from time import time as now
from types import SimpleNamespace
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))

from backups import Operator  # noqa: E402
from bank import TOKEN_PREFIX, Bank  # noqa: E402
from crowd import PASS_PREFIX, Crowd  # noqa: E402
from history import Fault, History, Line  # noqa: E402
from judge import ENDS, Judge  # noqa: E402

HERE = Path(__file__).resolve().parent
rig = importlib.import_module("promise-check")
LARKFIELDS_EPISODES = ("provider", "backlog", "rush")
SHOWS = {show: share or 1 for show, (_, _, share, _) in rig.SHOWS.items() if show not in rig.UNREAD}


def build_application(folder: Path) -> Path:
    tools, classes, jar = Path(os.environ["JAVA_HOME"], "bin"), folder / "classes", folder / "box-office.jar"
    (services := classes / "META-INF/services").mkdir(parents=True)
    (services / "dev.holdfast.api.Application").write_text("BoxOffice")
    subprocess.run(
        [tools / "javac", "-proc:none", "-cp", "api/target/*", "-d", classes, HERE / "BoxOffice.java"], check=True
    )
    subprocess.run([tools / "jar", "cf", jar, "-C", classes, "."], check=True)
    return jar


def takeovers(folder: Path, shard: int) -> list[float]:
    """Reads from the nodes' logs when the shard changed hands, which the balancer causes too."""
    claim = re.compile(rf"^(\S+) .* Claimed \(shard@epoch\): .*\b{shard}@", re.MULTILINE)
    moments = [it for log in folder.glob("n*.log") for it in claim.findall(log.read_text())]
    return [datetime.fromisoformat(it).timestamp() for it in moments]


async def read_logs(crowd: Crowd, kind: str = "shows") -> dict[str, list[Line]]:
    return {show: await crowd.whole_log(f"/{kind}/{show}") for show in SHOWS}


async def settle(crowd: Crowd, begin: str, *ends: str) -> None:
    """Waits until each line of the first kind has had its end, and then for the timers, or for 90 s at most."""
    deadline = now() + 90
    while now() < deadline:
        kinds = [line.kind for log in (await read_logs(crowd)).values() for line in log]
        await asyncio.sleep(5)
        if kinds.count(begin) <= sum(map(kinds.count, ends)):
            return
    crowd.history.troubles.append(f"not all that was {begin} had ended 90 s after the load")


async def record(cluster: Any, folder: Path, options: argparse.Namespace) -> History:
    history, dice = History(), random.Random(options.seed)
    bank, crowd = Bank(history, dice), Crowd(
        history, dice, {name: it["http"] for name, it in cluster.nodes.items()}, SHOWS
    )
    nemesis = rig.Nemesis(cluster, SimpleNamespace(hurting=SimpleNamespace(), hush=SimpleNamespace()), options.seed)
    admins = [f"127.0.0.1:{cluster.port(name) + 1}" for name in cluster.nodes]
    operator = Operator(history, dice, options.server, admins, folder / "cluster")
    await bank.serve(rig.PROVIDER_PORT)
    async with crowd.http, asyncio.TaskGroup() as group:
        rotation = group.create_task(bank.rotate_token(folder / "token"))
        guests = [group.create_task(crowd.stay(show)) for show in [*SHOWS, *rig.BUSY[:3] * 2]]
        buyers = group.create_task(crowd.run(options.rate))
        watchers = [group.create_task(crowd.watch(show, lifetime)) for show in SHOWS for lifetime in (3, 86_400)]
        backups = group.create_task(operator.run())
        await asyncio.sleep(15)
        await asyncio.to_thread(nemesis.run, options.seconds, options.episodes.split(","))
        crowd.is_closing = operator.is_closing = True
        await asyncio.wait([buyers, backups])
        await settle(crowd, "ordered", *ENDS)
        crowd.is_over = True
        await asyncio.wait(guests)
        await settle(crowd, "opened", "closed")
        history.logs, history.tickets = await read_logs(crowd), await read_logs(crowd, "accounts")
        for deletion in history.deletions:
            deletion.remains = await crowd.whole_log(f"/shows/{deletion.order.show}")
        for task in rotation, *watchers:
            task.cancel()
        if failure := cluster.command("backup", f"{folder}/cluster/backup", "--admin", admins[0]):
            history.troubles.append(failure)
        cluster.kill(*cluster.nodes)
        search = subprocess.run(
            ["grep", "-rlE", "--exclude=token*", f"{TOKEN_PREFIX}|{PASS_PREFIX}", folder],
            capture_output=True,
            text=True,
        )
        history.files_with_token = search.stdout.split()
        cluster.start(*cluster.nodes)
        await asyncio.to_thread(nemesis.recover, "the closing kill of all")
        history.logs_after_restart = await read_logs(crowd)
    for show in SHOWS:
        history.takeovers[show] = takeovers(folder, cluster.insist("GET", f"/objects/show/{show}", admin=True)["shard"])
    history.faults = [
        Fault(it.kind, it.began, it.healed, it.touched, it.about.get("provider", False), "dead" in it.about)
        for it in nemesis.faults
    ]
    history.nodes, history.clocks = set(cluster.nodes), nemesis.hardships.clocks
    history.troubles += [text for _, text in nemesis.troubles]
    return history


def run(folder: Path, options: argparse.Namespace) -> None:
    settings = [f"--set=bank=http://127.0.0.1:{rig.PROVIDER_PORT}", f"--set=token={folder}/token"]
    cluster = rig.Cluster(str(folder), options, ["--app", build_application(folder), *settings])
    try:
        cluster.cut(None)
        cluster.start(*cluster.all)
        if not rig.within(180, cluster.is_whole):
            raise TimeoutError("the cluster did not start: " + cluster.said)
        (folder / "history.pickle").write_bytes(pickle.dumps(asyncio.run(record(cluster, folder, options))))
    finally:
        cluster.close()


def judge(folder: Path) -> int:
    verdicts = Judge(pickle.loads((folder / "history.pickle").read_bytes()))
    verdicts.run()
    return verdicts.report()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="decides the faults")
    parser.add_argument("--seconds", type=int, default=240, help="how long faults go on")
    parser.add_argument("--rate", type=int, default=160, help="actions a second")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument(
        "--episodes", default=",".join(it for it in rig.Nemesis.EPISODES if it not in LARKFIELDS_EPISODES)
    )
    parser.add_argument("--server", default="./holdfast", help="a planted server's script, say")
    parser.add_argument("--keep", type=Path, help="a new folder for the logs and the record")
    parser.add_argument("--judge", type=Path, help="judge a kept folder again")
    rig.add_cluster_flags(parser)
    parser.set_defaults(replicas=3, tls=False)
    options = parser.parse_args()
    if options.judge:
        return judge(options.judge)
    if not os.environ.get("PROMISE_CHECK_NETWORK"):
        os.execvpe(
            "unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "PROMISE_CHECK_NETWORK": "own"}
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    _, files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    folder = (options.keep or Path(tempfile.mkdtemp(prefix="features-"))).resolve()
    print("The logs and the record will be in", folder)
    run(folder, options)
    if (status := judge(folder)) != 1:
        shutil.rmtree(folder / "cluster")
    return status


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
