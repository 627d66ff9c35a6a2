#!/usr/bin/env python3
"""Times what Holdfast was not tuned for, one request at a time, and checks each answer. For Linux.

    bench/untuned.py                                # every case
    bench/untuned.py --against ../older chat tls    # some, in turn with another commit

Each case has a cluster of its own. They warm up side by side, under a crowd, and are then
timed in short turns, so that a busy machine slows both commits alike.
"""
import argparse
import base64
import http.client
import itertools
import json
import multiprocessing
import os
import queue
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing.synchronize import Barrier, Lock
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from threads import threads_of

HERE = Path(__file__).resolve().parent
BASE_PORT, PORTS_PER_CASE = 17000, 50
START_SECONDS_MAX = 120
MEGABYTE = 1_000_000
WARMING_THREADS = 6
ROUNDS = 10

# What to time, by name. Each step is given a number that it has not had before.
Steps = dict[str, Callable[[int], None]]


class Cluster:
    """Requests go to each node in turn, over connections that stay open."""

    def __init__(self, checkout: Path, folder: Path, port: int, cleanup: ExitStack) -> None:
        self.checkout, self.folder, self.port, self.cleanup = checkout, folder, port, cleanup
        self.connections: dict[tuple[int, str], http.client.HTTPConnection] = {}
        self.addresses: list[str] = []
        self.credentials: str | None = None
        self.pids: list[int] = []
        self.sent = 0

    def start(self, *options: str) -> None:
        log = self.folder / "cluster.log"
        with log.open("w") as output:
            process = subprocess.Popen(
                [str(self.checkout / "holdfast"), "cluster", "--dir", str(self.folder / "cluster"),
                 "--base-port", str(self.port + 1), *options], stdout=output, stderr=output)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.terminate)
        deadline = time.monotonic() + START_SECONDS_MAX
        while "The cluster is ready" not in log.read_text():
            require(process.poll() is None and time.monotonic() < deadline, log.read_text())
            time.sleep(0.2)
        described = json.loads((self.folder / "cluster/cluster.json").read_text())
        self.credentials = described.get("tls")
        for node in described["nodes"]:
            self.pids.append(node["pid"])
            self.addresses.append(urlsplit(node["http"]).netloc)

    def jar(self, sources: Path, application: str) -> str:
        """Compiles against the checkout's own API."""
        classes, jar = self.folder / "classes", self.folder / "app"
        javac = os.environ["JAVA_HOME"] + "/bin/javac" if "JAVA_HOME" in os.environ else "javac"
        api = self.checkout / "api/target/holdfast-api.jar"
        subprocess.run([javac, "-cp", api, "-d", classes, *sources.rglob("*.java")], check=True)
        (classes / "META-INF/services").mkdir(parents=True)
        (classes / "META-INF/services/dev.holdfast.api.Application").write_text(application)
        return str(Path(shutil.make_archive(str(jar), "zip", classes)).rename(f"{jar}.jar"))

    def ask(self, method: str, path: str, body: object = None) -> Any:
        return json.loads(self.send(method, path, json.dumps(body).encode() if body else None))

    def send(self, method: str, path: str, body: bytes | None = None) -> bytes:
        self.sent += 1
        line = threading.get_ident(), self.addresses[self.sent % len(self.addresses)]
        if line not in self.connections:
            self.connections[line] = connect(line[1], self.credentials)
        connection = self.connections[line]
        key = {"Idempotency-Key": uuid.uuid4().hex} if method == "POST" else {}
        connection.request(method, path, body, {"Content-Type": "application/json"} | key)
        response = connection.getresponse()
        answer = response.read()
        require(response.status < 300, f"{method} {path} got {answer[:200]!r}")
        return answer

    def cpu_seconds(self) -> float:
        """Without the compilers."""
        threads = [it for pid in self.pids for it in threads_of(Path(f"/proc/{pid}")).values()]
        return sum(thread.ran for thread in threads if " Compiler" not in thread.kind)


def connect(address: str, credentials: str | None) -> http.client.HTTPConnection:
    if credentials is None:
        return http.client.HTTPConnection(address)
    trust = ssl.create_default_context(cafile=Path(credentials, "ca.pem"))
    return http.client.HTTPSConnection(address, context=trust)


def require(condition: bool, otherwise: str = "an answer was wrong") -> None:
    if not condition:
        raise RuntimeError(otherwise)


def larkfield(cluster: Cluster, *options: str) -> Steps:
    cluster.start("--payments", "off", *options)
    cluster.ask("PUT", "/shows/one", {"seats": 4_000_000, "holdMillis": 3_600_000})

    def hold(number: int) -> None:
        held = cluster.ask("POST", "/shows/one/holds", {"buyer": "b", "seats": [number]})
        require(held["seats"] == [number])

    def read(_: int) -> None:
        require(cluster.ask("GET", "/shows/one/seats/0")["state"] == "held")

    return {"a hold": hold} if options else {"a hold": hold, "a read": read}


def chat(cluster: Cluster) -> Steps:
    sources = cluster.checkout / "examples/chat/src/main/java"
    cluster.start("--app", cluster.jar(sources, "dev.holdfast.chat.Chat"))
    sent: list[list[int]] = [[] for _ in range(100)]
    numbered: list[dict[int, int]] = [{} for _ in range(100)]

    def say(number: int) -> None:
        sent[number % 100].append(number)
        line = {"author": "ann", "text": f"line {number} " * 10}
        said = cluster.ask("POST", f"/rooms/r{number % 100}/lines", line)
        require(said["text"] == line["text"])
        # A line that was saved twice leaves a number too high, and a lost one has its number reused.
        require(1 <= said["number"] <= len(sent[number % 100]))
        require(numbered[number % 100].setdefault(said["number"], number) == number)

    def read(number: int) -> None:
        lines = cluster.ask("GET", f"/rooms/r{number % 100}/lines")["lines"]
        require(lines[0]["text"].startswith(f"line {number % 100} "))

    # Fills each room's first page, and says its first line first.
    with ThreadPoolExecutor(WARMING_THREADS) as pool:
        list(pool.map(say, range(100)))
        list(pool.map(say, range(100, 5_000)))
    return {"a line": lambda number: say(5_000 + number), "50 lines read": read}


def transfers(cluster: Cluster) -> Steps:
    receipts = {f"a{account}": queue.Queue[Any]() for account in range(1_000)}

    class Filing(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            receipt = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            receipts[receipt["from"]].put(receipt["transfer"])
            self.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n{"id":"r"}')

    service = ThreadingHTTPServer(("127.0.0.1", cluster.port), Filing)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    sources = cluster.checkout / "examples/transfers/src/main/java"
    cluster.start("--app", cluster.jar(sources, "dev.holdfast.transfers.Bank"),
                  "--set", f"receipts=http://127.0.0.1:{cluster.port}")
    for account in receipts:
        cluster.ask("PUT", f"/accounts/{account}", {"cents": 1_000_000})

    def transfer(number: int) -> None:
        payer, payee = f"a{number % 1_000}", f"a{(7 * number + 1) % 1_000}"
        sent = cluster.ask("POST", f"/accounts/{payer}/transfers", {"to": payee, "cents": 1})
        require(receipts[payer].get(timeout=10) == sent | {"state": "DONE"})

    return {"until the receipt": transfer}


def values(cluster: Cluster, *options: str) -> Steps:
    cluster.start("--app", cluster.jar(HERE / "untuned", "Shelves"), *options)
    noise = base64.b64encode(os.urandom(MEGABYTE * 3 // 4))
    texts = [b'{"text":"%d %s"}' % (name, noise) for name in range(10)]

    def write(number: int) -> None:
        cluster.send("PUT", f"/shelves/one/texts/{number % 10}", texts[number % 10])

    def read(number: int) -> None:
        require(cluster.send("GET", f"/shelves/one/texts/{number % 10}") == texts[number % 10])

    for name in range(10):
        write(name)
    return {"1 MB written": write, "1 MB read": read}


def giant(cluster: Cluster) -> Steps:
    """One object of 400 MB, of which a node with this heap keeps 12."""
    cluster.start("--app", cluster.jar(HERE / "untuned", "Shelves"), "--heap", "512m")
    for _ in range(1_000):
        cluster.ask("POST", "/shelves/one/entries", {"entries": 2_000, "bytes": 200})

    def sample(scanned: int, number: int) -> None:
        path = f"/shelves/one/entries?seed={2 * number + bool(scanned)}&scanned={scanned}"
        require(cluster.ask("GET", path) == 100)

    return {"100 gets": lambda number: sample(0, number),
            "100 scans of 10": lambda number: sample(10, number)}


CASES: dict[str, Callable[[Cluster], Steps]] = {
    "plain": larkfield,
    "tls": lambda cluster: larkfield(cluster, "--tls"),
    "five": lambda cluster: larkfield(cluster, "--replicas", "5"),
    "chat": chat,
    "transfers": transfers,
    "giant": giant,
    "values": values,
    "tls-values": lambda cluster: values(cluster, "--tls"),
}


def repeat(step: Callable[[int], None], numbers: Iterator[int], seconds: float) -> list[float]:
    """Returns how long each step took, in milliseconds."""
    times = [time.perf_counter()]
    while times[-1] - times[0] < seconds:
        step(next(numbers))
        times.append(time.perf_counter())
    return [1e3 * (end - start) for start, end in itertools.pairwise(times)]


def warm_up(steps: Steps, numbers: Iterator[int], seconds: float, threads: int) -> None:
    with ThreadPoolExecutor(threads) as pool:
        for step in steps.values():
            list(pool.map(lambda _: repeat(step, numbers, seconds / len(steps)), range(threads)))


def measure(case: str, cluster: Cluster, options: argparse.Namespace,
            together: Barrier, turn: Lock) -> None:
    numbers = itertools.count()
    steps = CASES[case](cluster)
    if case.endswith("values"):
        # A crowd would fill the links, and leave compactions running while others are timed.
        warm_up(steps, numbers, options.warmup / 2, 1)
    else:
        warm_up(steps, numbers, options.warmup, WARMING_THREADS)
    cluster.connections.clear()
    took: dict[str, list[float]] = {name: [] for name in steps}
    cpu_seconds = dict.fromkeys(steps, 0.0)
    for _ in range(ROUNDS):
        together.wait()
        with turn:
            for name, step in steps.items():
                repeat(step, numbers, options.seconds / ROUNDS / 4)
                cpu_seconds[name] -= cluster.cpu_seconds()
                took[name] += repeat(step, numbers, options.seconds / ROUNDS)
                cpu_seconds[name] += cluster.cpu_seconds()
    together.wait()
    for name, times in took.items():
        times.sort()
        print(f"{case + ': ' + name:29} {times[len(times) // 2]:6.2f}"
              f" {times[len(times) * 99 // 100]:6.2f} {1e3 * cpu_seconds[name] / len(times):6.2f}"
              f" {len(times):6}  {cluster.checkout.name}\n", end="", flush=True)


def run(case: str, checkout: Path, port: int, options: argparse.Namespace,
        together: Barrier, turn: Lock) -> None:
    with tempfile.TemporaryDirectory(prefix="holdfast-untuned-") as folder, ExitStack() as cleanup:
        try:
            measure(case, Cluster(checkout, Path(folder), port, cleanup), options, together, turn)
        except Exception:
            together.abort()  # Or the other cases would wait for this one.
            raise


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", help=f"any of {', '.join(CASES)}. Default: all")
    parser.add_argument("--against", type=Path, action="append", default=[], help="a checkout")
    parser.add_argument("--warmup", type=float, default=20, help="seconds for each case")
    parser.add_argument("--seconds", type=float, default=2, help="for which each row is timed")
    options = parser.parse_args()
    if not set(options.cases) <= set(CASES):
        parser.error(f"the cases are {', '.join(CASES)}")
    checkouts = [HERE.parent, *(other.resolve() for other in options.against)]
    for checkout in checkouts:
        subprocess.run([checkout / "holdfast", "build"], check=True)
    trials = list(itertools.product(options.cases or CASES, checkouts))
    shared = options, multiprocessing.Barrier(len(trials)), multiprocessing.Lock()
    processes = [multiprocessing.Process(target=run, args=(*trial, port, *shared))
                 for trial, port in zip(trials, itertools.count(BASE_PORT, PORTS_PER_CASE))]
    print("milliseconds                     p50    p99    CPU  count", flush=True)
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    sys.exit(any(process.exitcode for process in processes))


if __name__ == "__main__":
    main()
