#!/usr/bin/env python3
"""Loads Replay through faults, and has Judge replay every turn on plain maps, before and after all nodes are killed.

Run it in a network of its own. It exits with 1 for a wrong answer. An object's name says what it does: "pay" makes guarded calls,
"far" sends its journal to another object, "del" (with "far") deletes itself now and then, "mute" leaves some changes unpublished,
"throw" fails some timers, answers and messages, and "fat" writes kilobytes, so that its shard counts as busy and its hosts are ranked.
The fault "leap" moves monotonic clocks on by 15 minutes, so that request keys change their generation. "starve" leaves a node a third of a core.
"back" sets all wall clocks back for some seconds. With it, requests are not judged for passing late timers.
"""
import argparse
import asyncio
import importlib
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parent / "tally"))
stage: Any = importlib.import_module("stage")


def build(folder: Path) -> str:
    out = folder / "classes"
    (out / "META-INF/services").mkdir(parents=True)
    (out / "META-INF/services/dev.holdfast.api.Application").write_text("Replay")
    javac = [stage.JDK / "javac", "-proc:none", "-cp", "api/target/*:api/target/classes", HERE / "Script.java", "-d"]
    subprocess.run([*javac, out, HERE / "Replay.java"], check=True)
    subprocess.run([*javac, folder / "judge", HERE / "Judge.java"], check=True)
    subprocess.run([stage.JDK / "jar", "cf", folder / "replay.jar", "-C", out, "."], check=True)
    return str(folder / "replay.jar")


def cut(cluster: Any, name: str) -> None:
    """Drops what goes to a node's link port, and what comes from it. The links that it has opened itself stay."""
    port = cluster.port(name) + 2
    rules = f"table inet cut {{ chain c {{ type filter hook input priority 0; tcp dport {port} drop; tcp sport {port} drop; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


async def starve(cluster: Any, name: str, seconds: float) -> None:
    """Has a node share one core with two loops."""
    cores = sorted(os.sched_getaffinity(0))
    pid = Path(f"/proc/self/fdinfo/{cluster.handles[name]}").read_text().split("Pid:")[1].split()[0]
    subprocess.run(["taskset", "-acp", str(cores[0]), pid], stdout=subprocess.DEVNULL)
    loops = [subprocess.Popen(["taskset", "-c", str(cores[0]), "timeout", str(seconds), "sh", "-c", "while :; do :; done"]) for _ in range(2)]
    while any(it.poll() is None for it in loops):
        await asyncio.sleep(0.2)
    subprocess.run(["taskset", "-acp", ",".join(map(str, cores)), pid], stdout=subprocess.DEVNULL)


async def strike(cluster: Any, dice: random.Random, fault: str, thing: str, jar: str) -> None:
    name = dice.choice(list(cluster.nodes))
    status, found = await stage.ask(cluster.port(name, "admin"), "GET", "/objects/thing/" + thing, timeout=3)
    name = found["owner"] if status == 200 and found.get("owner") in cluster.nodes else name
    print(int(time.time() * 1000), fault, name)
    if fault in ("kill", "term", "wipe"):
        cluster.signal(name, signal.SIGTERM if fault == "term" else signal.SIGKILL)
        await asyncio.sleep(8 if fault == "term" else 2)
        cluster.signal(name, signal.SIGKILL)
        await asyncio.sleep(0.5)
        if fault == "wipe":
            cluster.wipe(name)
        cluster.start(name)
    elif fault == "pause":
        cluster.signal(name, signal.SIGSTOP)
        await asyncio.sleep(dice.choice([0.3, 1, 3, 6]))
        cluster.signal(name, signal.SIGCONT)
    elif fault == "cut":
        cut(cluster, name)
        await asyncio.sleep(dice.choice([1, 3, 6]))
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    elif fault == "starve":
        await starve(cluster, name, dice.choice([5, 15]))
    elif fault == "leap":
        with Path(jar).with_name("leaps").open("r+b", buffering=0) as file:
            seconds = struct.unpack("q", file.read(8))[0]
            file.seek(0)
            file.write(struct.pack("q", seconds + 900))
        await asyncio.sleep(4)
    elif fault == "behind":
        # One follower falls behind, the owner stops, and the other follower may stop while the first fetches from it.
        behind, ahead = dice.sample([it for it in cluster.nodes if it != name], 2)
        for node, number, seconds in [(behind, signal.SIGSTOP, dice.uniform(0.05, 0.6)), (name, signal.SIGSTOP, 0),
                                      (behind, signal.SIGCONT, dice.uniform(0.2, 1.2)), (ahead, signal.SIGSTOP, dice.choice([0, 0, 0.5])),
                                      (name, signal.SIGCONT, dice.choice([0, 1])), (ahead, signal.SIGCONT, 0)]:
            cluster.signal(node, number)
            await asyncio.sleep(seconds)
    elif fault == "back":
        with Path(jar).with_name("leaps").open("r+b", buffering=0) as file:
            for seconds in dice.choice([-3, -9, -60]), 0:
                file.seek(8)
                file.write(struct.pack("q", seconds))
                await asyncio.sleep(dice.uniform(1, 9))
    elif fault == "deploy":
        copy = Path(jar).with_name(f"replay-{dice.randrange(10**9)}.jar")
        shutil.copy(jar, copy)
        (copy.parent / "mark").write_text(copy.name)
        subprocess.run([stage.JDK / "jar", "uf", copy, "-C", copy.parent, "mark"], check=True)
        print(await cluster.command("deploy", str(copy)))
    if fault not in ("pause", "starve", "behind"):
        print("whole:", bool(await cluster.is_whole(60)))


async def check(options: argparse.Namespace, folder: Path) -> int:
    jar, dice = build(folder), random.Random(options.seed)
    plain = dict(os.environ)
    (folder / "leaps").write_bytes(bytes(16))
    if "leap" in options.faults or "back" in options.faults:
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", folder / "leap.so", HERE.parent / "leap.c"], check=True)
        os.environ.update(LD_PRELOAD=str(folder / "leap.so"), LEAPS=str(folder / "leaps"))
    with stage.Cluster(folder / "cluster", jar, "--shards", "8", "--nodes", str(options.nodes), heap=options.heap) as cluster:
        stage.require(await cluster.is_whole(), "the cluster did not start")
        for name, cores in zip(cluster.nodes, options.capacities.split(",") if options.capacities else []):
            cluster.signal(name, signal.SIGKILL)
            await asyncio.sleep(0.5)
            cluster.nodes[name]["command"] += ["--capacity", cores, "--machine", name]
            cluster.start(name)
        stage.require(await cluster.is_whole(), "the cluster did not start again")
        things = [f"{it}{options.seed}.{copy}" for copy in range(options.copies) for it in options.objects.split(",")]
        ports = ",".join(str(cluster.port(name)) for name in cluster.nodes)
        command = [stage.JDK / "java", "-Xmx4g", "-XX:+UseParallelGC", f"-Dback={'back' in options.faults}", "-cp", folder / "judge", "Judge"]
        with subprocess.Popen([*command, ports, ",".join(things), str(options.clients), folder / "leaps"], env=plain,
                              stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as judge:
            assert judge.stdin and judge.stderr
            try:
                end = time.monotonic() + options.seconds
                while time.monotonic() + 8 < end:
                    await asyncio.sleep(min(dice.uniform(0.5, 1.5) * options.gap, end - time.monotonic()))
                    if options.faults:
                        await strike(cluster, dice, dice.choice(options.faults.split(",")), dice.choice(things), jar)
                for is_last in False, True:
                    print(file=judge.stdin, flush=True)
                    if (said := judge.stderr.readline()) != "judged\n":
                        stage.require(False, said + judge.stderr.read())
                    if not is_last:
                        for name in cluster.nodes:
                            cluster.signal(name, signal.SIGKILL)
                        await asyncio.sleep(1)
                        for name in cluster.nodes:
                            cluster.start(name)
                judge.stdin.close()
                return judge.wait()
            finally:
                judge.kill()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in ("seed", 1), ("seconds", 120), ("gap", 12), ("clients", 256), ("nodes", 3), ("copies", 1):
        parser.add_argument("--" + name, type=int, default=default)
    parser.add_argument("--capacities", help="each node's, which is then also a machine of its own")
    parser.add_argument("--heap", default="512m")
    parser.add_argument("--objects", default="plain,pay,far-del,far-pay-del,mute")
    parser.add_argument("--faults", default="kill,term,pause,pause,cut,wipe,deploy")
    parser.add_argument("--keep", type=Path, help="a new folder for the logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        return asyncio.run(check(options, options.keep or Path(folder)))


if __name__ == "__main__":
    sys.exit(main())
