#!/usr/bin/env python3
"""For each number of shards, starts three nodes, and prints what they cost. For Linux.

    bench/shards.py 64 1024 4096

The start has no rehearsal. The stall is that of the slowest of 60 shows, after a kill -9 of the node that owns a third of them.
"""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

HOLDFAST = str(Path(__file__).resolve().parent.parent / "holdfast")
SHOWS, SETTLE_SECONDS, IDLE_SECONDS = 60, 5, 5


def put_show(node: Any, show: int) -> None:
    request = urllib.request.Request(f"{node['http']}/shows/s{show}", b'{"seats": 10}', {"Content-Type": "application/json"}, method="PUT")
    for _ in range(1000):
        with suppress(OSError), urllib.request.urlopen(request, timeout=10):
            return
        time.sleep(0.01)
    sys.exit(f"Show {show} never answered.")


def usage(nodes: list[Any]) -> tuple[float, float]:
    """Returns the mean of the nodes' seconds of CPU, and of their resident MB."""
    stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in nodes]
    seconds = sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")
    return seconds / len(nodes), sum(int(it[21]) for it in stats) * os.sysconf("SC_PAGE_SIZE") / 1e6 / len(nodes)


def measure(nodes: list[Any]) -> str:
    with ThreadPoolExecutor(SHOWS) as threads:
        list(threads.map(lambda show: put_show(nodes[0], show), range(SHOWS)))
        time.sleep(SETTLE_SECONDS)
        before, _ = usage(nodes)
        time.sleep(IDLE_SECONDS)
        after, resident = usage(nodes)
        os.kill(nodes[-1]["pid"], signal.SIGKILL)
        killed_at = time.monotonic()
        list(threads.map(lambda show: put_show(nodes[0], show), range(SHOWS)))
        return f"{(after - before) / IDLE_SECONDS:.3f} idle cores and {resident:.0f} MB for each node, stall {time.monotonic() - killed_at:.2f} s"


def run(shards: str, folder: Path, flags: list[str]) -> None:
    command = [HOLDFAST, "cluster", "--dir", str(folder), "--shards", shards, "--payments", "off", "--node-option=--rehearsal=0s", *flags]
    began = time.monotonic()
    cluster = subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True)
    nodes = []
    try:
        while not (folder / "cluster.json").exists():
            if cluster.poll() is not None:
                sys.exit("The cluster did not start.")
            time.sleep(0.05)
        print(f"{shards} shards: start {time.monotonic() - began:.1f} s,", end=" ", flush=True)
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        print(measure(nodes), flush=True)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(cluster.pid, signal.SIGKILL)
        cluster.wait()
        for node in nodes[:1]:
            shutil.rmtree(Path(node["run"]).parent, ignore_errors=True)
        time.sleep(1)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    counts = [it for it in sys.argv[1:] if it.isdigit()]
    if not counts:
        sys.exit(__doc__)
    for count in counts:
        with tempfile.TemporaryDirectory(prefix="holdfast-shards-") as scratch:
            run(count, Path(scratch), [it for it in sys.argv[1:] if not it.isdigit()])
