#!/usr/bin/env python3
"""Starts a fleet of small hosts and a few large ones, and runs a benchmark on it. For Linux.

On one machine each host is a process that is confined to some cores:

    bench/fleet.py --small 12 --large 3 -- sale --warmup 30s --rate 5000 --watchers 1000

On separate machines, run the same command on each, with its own name for --me. Nodes and the
coordinator stay until they are stopped, so the load's machines may run one benchmark after another:

    bench/fleet.py --me a1 --small a1,a2,a3 --large b1,b2,b3 --load c1,c2 -- fleet

Each machine is then recorded. phases.py has the steps of a run with faults, and timetable.py reads the records.
"""
import argparse
import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import bucket
import costs
from phases import ENDED
from recorder import DIRECT, get, note
from threads import PROGRESS

ROOT = Path(__file__).resolve().parent.parent
ZONES = 3
SHARDS_PER_NODE = 16
COORDINATOR_PORT, HUB_PORT, NODE_PORT, PROVIDER_PORT = 2181, 6990, 7000, 9000
PORTS_PER_NODE = 3
LOOPBACK = "127.0.0.1"
PROVIDER_NAME = "payments.test"
START_SECONDS_MAX = 300
STRAGGLER_SECONDS = 90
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
        self.providers = self.hosts(options.providers) or self.load
        self.watchers = self.hosts(options.watchers) or self.load
        self.coordinators = self.hosts(options.coordinator) or self.load[:1]
        self.members = ",".join(f"{host}:{COORDINATOR_PORT}" for host in self.coordinators)
        if max(len(self.providers), len(self.watchers)) > len(self.load):
            sys.exit("each of the load's machines has one provider and one share of the watchers, so those cannot have more machines")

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
            "--host", node.host, "--port", str(node.port), "--machine", node.name,
            *(["--backup", bucket.URL] if self.options.bucket else []),
            "--payments", f"h2c://{provider}:{PROVIDER_PORT}",
            *self.options.node_option]

    def hosts_file(self, node: Node) -> str:
        """Points the provider's one name at this node's share of the providers' machines.

        A URL for each would give nodes different settings. A relay whose settings are not the
        owner's does not apply pushes, and fetches the whole view each second instead.
        """
        machines = [*self.coordinators, self.options.bucket or "localhost", "localhost", *(other.host for other in self.nodes)]
        names = {name: name for name in machines}
        names[PROVIDER_NAME] = self.providers[self.nodes.index(node) % len(self.providers)]
        return "".join(f"{socket.gethostbyname(host)} {name}\n" for name, host in names.items())

    def bench_command(self, worker: int, has_buyers: bool = True) -> list[str]:
        """The nodes know one port, so only the first provider on each machine gets calls."""
        rank, home = divmod(worker, len(self.providers))
        out = self.options.out if self.is_local else self.options.out / self.options.run
        return [
            str(ROOT / "holdfast"), "bench", *self.options.benchmark,
            "--url", ",".join(f"http://{node.host}:{node.port}" for node in self.nodes),
            "--admin-url", ",".join(map(admin_of, self.nodes)),
            "--provider", f"{self.providers[home]}:{PROVIDER_PORT + rank - worker}",  # It adds its index.
            "--workers", str(len(self.load)), "--worker", str(worker),
            "--first", f"{self.load[0]}:{HUB_PORT}", "--out", str(out),
            *(["--names", self.announce(self.unlucky_names())] if worker == 0 and has_buyers else [])]

    def announce(self, prefix: str) -> str:
        """Tells the balancer of the busiest other shows, which are numbered by rank from 1."""
        for rank, writes in enumerate(self.options.announce, 1):
            url = f"{admin_of(self.nodes[0])}/objects/show/{prefix}{rank}"
            request = urllib.request.Request(f"{url}/expected/{writes}/minutes/60", method="PUT")
            DIRECT.open(request).close()
        return prefix

    def unlucky_names(self) -> str:
        """Names whose hot show has no replica on a large host, as in a large fleet."""
        large = {node.name for node in self.nodes if node.is_large}
        admin = admin_of(self.nodes[0])
        for serial in range(NAMES_TRIED_MAX):
            prefix = f"bench-{int(time.time()):x}{serial}-"
            place = json.loads(get(f"{admin}/objects/show/{prefix}0") or "{}")
            if place and large.isdisjoint(place["replicas"]):
                hosts = {node.name: node.host for node in self.nodes}
                note(self.options.out / "marks", show=f"{prefix}0", shard=place["shard"], admin=admin, hosts=hosts)
                return prefix
        sys.exit("every shard seems to have a replica on a large host")

    def await_ready(self) -> None:
        """Among separate machines a few may be lost, and the buyers are not sent to those."""
        began = time.monotonic()
        while True:
            with ThreadPoolExecutor(64) as pool:
                pages = list(pool.map(lambda node: get(f"{admin_of(node)}/health/ready"), self.nodes))
            late = [node for node, page in zip(self.nodes, pages) if page is None]
            waited = time.monotonic() - began
            if not late or (not self.is_local and waited > STRAGGLER_SECONDS and len(late) < len(self.nodes) / 10):
                self.nodes = [node for node in self.nodes if node not in late]
                return
            if waited > START_SECONDS_MAX:
                sys.exit(f"{late[0].name} on {late[0].host} did not get ready")
            time.sleep(0.5)

    def role(self) -> str:
        roles = {"small": self.hosts(self.options.small), "large": self.hosts(self.options.large), "buyers": self.load,
                 "provider": self.providers, "watchers": self.watchers, "coordinator": self.coordinators}
        return next((role for role, hosts in roles.items() if self.options.me in hosts), "bucket")

    def parts_here(self, worker: int) -> list[str]:
        homes = {"buyers": self.load, "provider": self.providers, "watchers": self.watchers}
        return [part for part, hosts in homes.items() if hosts[worker % len(hosts)] == self.options.me]


def admin_of(node: Node) -> str:
    return f"http://{node.host}:{node.port + 1}"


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
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    processor = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[:1]
    note(options.out / "marks", host=options.me, role=fleet.role(), cores=len(os.sched_getaffinity(0)), processor="".join(processor))

    def start(name: str, command: list[str], java_options: str = "") -> bool:
        pid_file = options.out / f"{name}.pid"
        if pid_file.exists() and Path("/proc", pid_file.read_text(), "cwd").exists():
            return False
        pid_file.write_text(str(spawn(command, options.out / f"{name}.log", java_options).pid))
        return True

    recorder = [sys.executable, str(ROOT / "bench/recorder.py"), str(options.out)]
    if options.bucket:
        os.environ.update(bucket.environment(options.bucket))
    for node in fleet.nodes:
        if node.host == options.me:
            hosts = options.out / f"{node.name}.hosts"
            hosts.write_text(fleet.hosts_file(node))
            if start(node.name, fleet.node_command(node, folder), f"-Djdk.net.hosts.file={hosts}"):
                (options.out / "recorder.pid").unlink(missing_ok=True)  # It ends with the last node.
            recorder += [admin_of(node), (options.out / f"{node.name}.pid").read_text()]
    start("recorder", recorder)
    if options.me == options.bucket and start("bucket", bucket.command(options.weed, options.me, options.out / "bucket")):
        bucket.create(options.weed, options.me)
    if options.me in fleet.coordinators:
        member = fleet.coordinators.index(options.me) + 1
        if start("c1", [*fleet.coordinator_command(folder), "--id", str(member)]) and member == 1:
            deadline = time.monotonic() + START_SECONDS_MAX
            while subprocess.run(fleet.init_command()).returncode and time.monotonic() < deadline:
                time.sleep(1)
    return play_load(fleet) if options.benchmark else 0


def play_load(fleet: Fleet) -> int:
    """Runs this machine's parts of the workers, and notes when the first printed each line."""
    options = fleet.options
    if options.me == fleet.load[0]:
        fleet.await_ready()
    with (options.out / f"{options.run}.txt").open("w", buffering=1) as progress:
        benchmarks: list[subprocess.Popen[str]] = []
        for worker in range(len(fleet.load)):
            if parts := fleet.parts_here(worker):
                command = [*fleet.bench_command(worker, "buyers" in parts), "--parts", ",".join(parts)]
                output = progress if benchmarks else subprocess.PIPE
                benchmarks.append(subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT, text=True))
        for line in (benchmarks[0].stdout or []) if benchmarks else []:
            print(f"{time.time():.2f} {line}", end="", file=progress)
            print(line, end="", flush=True)
        code = max((benchmark.wait() for benchmark in benchmarks), default=0)
        print(f"{time.time():.2f} {ENDED} with {code}", file=progress)
    return code


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("benchmark", nargs="*", help="what to give holdfast bench")
    add("--small", required=True, help="how many small hosts, or with --me their addresses")
    add("--large", default="", help="the same for the large hosts")
    add("--me", help="this machine's address, among separate ones")
    add("--load", help="with --me: the addresses of the load's machines")
    add("--providers", default="", help="with --me: machines for the providers. Default: the load's")
    add("--watchers", default="", help="with --me: machines for the watchers. Default: the load's")
    add("--coordinator", default="", help="with --me: its members' addresses. Default: the first of the load's")
    add("--bucket", help="with --me: a machine for SeaweedFS, which gets the continuous backup")
    add("--weed", default="weed", help="with --bucket: that program")
    add("--run", default="sale", help="with --me: names this benchmark's results within --out")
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
