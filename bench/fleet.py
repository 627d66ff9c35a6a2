#!/usr/bin/env python3
"""Starts a fleet of small hosts and a few large ones, and runs a benchmark on it. For Linux.

On one machine each host is a process that is confined to some cores:

    bench/fleet.py --small 12 --large 3 -- sale --warmup 30s --rate 5000 --watchers 1000

On separate machines, run the same command on each, with its own name for --me. Nodes and the
coordinator stay until they are stopped, so the load's machines may run one benchmark after another:

    bench/fleet.py --me a1 --small a1,a2,a3 --large b1,b2,b3 --load c1,c2 -- fleet
"""
import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import costs
from threads import PROGRESS

ROOT = Path(__file__).resolve().parent.parent
ZONES = 3
SHARDS_PER_NODE = 16
COORDINATOR_PORT, HUB_PORT, NODE_PORT, PROVIDER_PORT = 2181, 6990, 7000, 9000
PORTS_PER_NODE = 3
LOOPBACK = "127.0.0.1"
PROVIDER_NAME = "payments.test"
START_SECONDS_MAX = 300
NAMES_TRIED_MAX = 1000


class Node(NamedTuple):
    name: str
    host: str
    port: int
    is_large: bool


class Fleet:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.is_local = options.me is None
        small, large = (self.hosts(text) for text in (options.small, options.large))
        step = PORTS_PER_NODE if self.is_local else 0
        self.nodes = [
            Node(f"n{index + 1}", host, NODE_PORT + step * index, index >= len(small))
            for index, host in enumerate(small + large)
        ]
        self.load = [LOOPBACK] if self.is_local else options.load.split(",")
        self.coordinator = options.coordinator or self.load[0]
        self.members = f"{self.coordinator}:{COORDINATOR_PORT}"

    def hosts(self, text: str) -> list[str]:
        return [LOOPBACK] * int(text or 0) if self.is_local else text.split(",") if text else []

    def server(self, verb: str, name: str, folder: Path) -> list[str]:
        command = [str(self.options.checkout / "holdfast"), verb, "--data", str(folder / name)]
        return command + ([] if self.is_local else ["--insecure"])

    def coordinator_command(self, folder: Path) -> list[str]:
        return self.server("coordinator", "c1", folder) + ["--members", self.members]

    def init_command(self) -> list[str]:
        shards = self.options.shards or SHARDS_PER_NODE * len(self.nodes)
        return [str(self.options.checkout / "holdfast"), "init", "--coordinator", self.members,
                "--nodes", str(len(self.nodes)), "--shards", str(shards)]

    def node_command(self, node: Node, folder: Path) -> list[str]:
        index = self.nodes.index(node)
        provider = LOOPBACK if self.is_local else PROVIDER_NAME
        return self.server("node", node.name, folder) + [
            "--name", node.name, "--zone", f"z{index % ZONES + 1}", "--coordinator", self.members,
            "--host", node.host, "--port", str(node.port),
            "--payments", f"h2c://{provider}:{PROVIDER_PORT}",
            *self.options.node_option]

    def hosts_file(self, node: Node) -> str:
        """Points the provider's one name at this node's share of the load's machines.

        A URL for each would give nodes different settings. A relay whose settings are not the
        owner's does not apply pushes, and fetches the whole view each second instead.
        """
        machines = [self.coordinator, "localhost", *(other.host for other in self.nodes)]
        names = {name: name for name in machines}
        names[PROVIDER_NAME] = self.load[self.nodes.index(node) % len(self.load)]
        return "".join(f"{socket.gethostbyname(host)} {name}\n" for name, host in names.items())

    def bench_command(self, worker: int) -> list[str]:
        return [
            str(ROOT / "holdfast"), "bench", *self.options.benchmark,
            "--url", ",".join(f"http://{node.host}:{node.port}" for node in self.nodes),
            "--admin-url", ",".join(f"http://{node.host}:{node.port + 1}" for node in self.nodes),
            "--provider", f"{self.load[worker]}:{PROVIDER_PORT - worker}",  # It adds its index.
            "--workers", str(len(self.load)), "--worker", str(worker),
            "--first", f"{self.load[0]}:{HUB_PORT}", "--out", str(self.options.out),
            *(["--names", self.announce(self.unlucky_names())] if worker == 0 else [])]

    def announce(self, prefix: str) -> str:
        """Tells the balancer of the busiest other shows, which are numbered by rank from 1."""
        asked = self.nodes[0]
        for rank, writes in enumerate(self.options.announce, 1):
            url = f"http://{asked.host}:{asked.port + 1}/objects/show/{prefix}{rank}"
            request = urllib.request.Request(f"{url}/expected/{writes}/minutes/60", method="PUT")
            urllib.request.urlopen(request).close()
        return prefix

    def unlucky_names(self) -> str:
        """Names whose hot show has no replica on a large host, as in a large fleet."""
        large = {node.name for node in self.nodes if node.is_large}
        asked = self.nodes[0]
        for serial in range(NAMES_TRIED_MAX):
            prefix = f"bench-{int(time.time()):x}{serial}-"
            url = f"http://{asked.host}:{asked.port + 1}/objects/show/{prefix}0"
            with urllib.request.urlopen(url) as answer:
                if large.isdisjoint(json.load(answer)["replicas"]):
                    return prefix
        sys.exit("every shard seems to have a replica on a large host")

    def await_ready(self) -> None:
        deadline = time.monotonic() + START_SECONDS_MAX
        for node in self.nodes:
            while not is_ready(node):
                if time.monotonic() > deadline:
                    sys.exit(f"{node.name} on {node.host} did not get ready")
                time.sleep(0.2)


def is_ready(node: Node) -> bool:
    with suppress(OSError):
        urllib.request.urlopen(f"http://{node.host}:{node.port + 1}/health/ready", timeout=2)
        return True
    return False


def spawn(command: list[str], log: Path, java_options: str = "") -> subprocess.Popen[bytes]:
    java_options += " " + os.environ.get("HOLDFAST_JAVA_OPTS", "")
    with log.open("ab") as output:
        return subprocess.Popen(command, stdout=output, stderr=output,
                                env=os.environ | {"HOLDFAST_JAVA_OPTS": java_options})


def on_cores(cores: list[int], command: list[str]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *command]


def run_here(fleet: Fleet) -> int:
    """The load and each large host get cores of their own, and the small hosts share the rest."""
    options = fleet.options
    cores = sorted(os.sched_getaffinity(0))
    large = sum(node.is_large for node in fleet.nodes)
    if len(cores) <= options.load_cores + large * options.large_cores:
        sys.exit(f"{len(cores)} cores leave none for the small hosts")
    load_cores = [cores.pop() for _ in range(options.load_cores)]
    large_cores = [[cores.pop() for _ in range(options.large_cores)] for _ in range(large)]
    folder = Path(tempfile.mkdtemp(prefix="holdfast-fleet-", dir=options.dir))
    run_dir = Path(tempfile.mkdtemp(prefix="holdfast-fleet-", dir="/dev/shm"))
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, folder)
        cleanup.callback(shutil.rmtree, run_dir)

        def start(name: str, command: list[str], java_options: str) -> int:
            command = [*command, "--run-dir", str(run_dir / name)]
            process = spawn(command, options.out / f"{name}.log", java_options)
            cleanup.callback(process.wait)
            cleanup.callback(process.kill)
            return process.pid

        start("c1", on_cores(load_cores, fleet.coordinator_command(folder)), "")
        pids = []
        for index, node in enumerate(fleet.nodes):
            pair = [cores[(2 * index + step) % len(cores)] for step in range(2)]
            own = large_cores.pop() if node.is_large else pair
            command = on_cores(own, fleet.node_command(node, folder))
            command += ["--capacity", "8" if node.is_large else "2"]
            pids.append(start(node.name, command, "" if node.is_large else options.small_java))
        subprocess.run(fleet.init_command(), check=True)
        fleet.await_ready()
        code = measure(on_cores(load_cores, fleet.bench_command(0)), pids, options.writes)
    return code


def measure(command: list[str], pids: list[int], writes_per_second: float | None) -> int:
    samples: list[costs.Counts] = []
    environment = os.environ | {"HOLDFAST_JAVA_OPTS": ""}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as benchmark:
        assert benchmark.stdout is not None
        for line in benchmark.stdout:
            print(line, end="", flush=True)
            if line.startswith("Checking every answer") if samples else PROGRESS.match(line):
                samples.append(costs.sample(pids))
    if writes_per_second and len(samples) == 2:
        costs.report([costs.per_second(*samples)], writes_per_second)
    return benchmark.returncode


def play_part(fleet: Fleet) -> int:
    """Starts what belongs on this machine and is not running yet. Returns once its load is over."""
    options = fleet.options
    folder = options.dir or Path(".holdfast")

    def start(name: str, command: list[str], java_options: str = "") -> bool:
        pid_file = options.out / f"{name}.pid"
        if pid_file.exists() and Path("/proc", pid_file.read_text(), "cwd").exists():
            return False
        pid_file.write_text(str(spawn(command, options.out / f"{name}.log", java_options).pid))
        return True

    if options.me == fleet.coordinator and start("c1", fleet.coordinator_command(folder)):
        subprocess.run(fleet.init_command(), check=True)
    for node in fleet.nodes:
        if node.host == options.me:
            hosts = options.out / f"{node.name}.hosts"
            hosts.write_text(fleet.hosts_file(node))
            start(node.name, fleet.node_command(node, folder), f"-Djdk.net.hosts.file={hosts}")
    if options.me not in fleet.load or not options.benchmark:
        return 0
    fleet.await_ready()
    return subprocess.run(fleet.bench_command(fleet.load.index(options.me))).returncode


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("benchmark", nargs="*", help="what to give holdfast bench")
    add("--small", required=True, help="how many small hosts, or with --me their addresses")
    add("--large", default="", help="the same for the large hosts")
    add("--me", help="this machine's address, among separate ones")
    add("--load", help="with --me: the addresses of the load's machines")
    add("--coordinator", help="with --me: its address. Default: the first of the load's")
    add("--shards", type=int, help=f"default: {SHARDS_PER_NODE} for each host")
    add("--announce", type=int, action="append", default=[], metavar="WRITES",
        help="to expect each second of the busiest other show; repeat it for the next ones")
    add("--checkout", type=Path, default=ROOT, help="whose nodes to run, to compare commits")
    add("--node-option", action="append", default=[], help="for each holdfast node")
    add("--dir", type=Path, help="where the data goes")
    add("--out", type=Path, default=Path("bench-results/fleet"), help="for logs and results")
    add("--large-cores", type=int, default=3, help="on one machine: for each large host")
    add("--load-cores", type=int, default=3, help="on one machine: for the load")
    add("--small-java", default="", help="on one machine: options for the small hosts' JVMs")
    add("--writes", type=float, help="on one machine: report costs, given the writes a second")
    options = parser.parse_args()
    if not (options.benchmark if options.me is None else options.load):
        parser.error("give a benchmark, or --me with --load")
    return options


def main() -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    fleet = Fleet(parse())
    fleet.options.out.mkdir(parents=True, exist_ok=True)
    return run_here(fleet) if fleet.is_local else play_part(fleet)


if __name__ == "__main__":
    sys.exit(main())
