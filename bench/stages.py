#!/usr/bin/env python3
"""Runs a sale with the given flags, and says where the time went on the hot show's owner. For Linux.

    bench/stages.py --duration 30s
"""
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from threads import PROGRESS, descends_from

# Kinds of thread that neither ran nor waited for this much of a core are left out.
LEAST_CORES = 0.1
WORST_SECONDS = 4


class Sample(NamedTuple):
    time: float
    metrics: dict[str, dict[str, float]]
    # By process, kind and id: the seconds in the program, in the kernel, and waiting for a core.
    threads: dict[tuple[str, str, str], tuple[float, float, float]]


def metrics_of(admin: str) -> dict[str, float]:
    with urllib.request.urlopen(f"http://{admin.removeprefix('http://')}/metrics", timeout=10) as page:
        lines = [line.rpartition(" ") for line in page.read().decode().splitlines() if line.startswith("holdfast_")]
    return {name.removeprefix("holdfast_"): float(value) for name, _, value in lines}


def sample(benchmark: int, folder: Path) -> Sample:
    threads, ticks = {}, os.sysconf("SC_CLK_TCK")
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if b"\0node\0" in (process / "cmdline").read_bytes() and descends_from(int(process.name), benchmark):
                for task in (process / "task").iterdir():
                    with suppress(FileNotFoundError, ProcessLookupError):
                        name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                        user, kernel = (int(field) / ticks for field in rest.split()[11:13])
                        waited = int((task / "schedstat").read_text().split()[1]) / 1e9
                        threads[process.name, re.sub(r"[-#]\d+", "", name), task.name] = user, kernel, waited
    now = time.monotonic()
    nodes = json.loads(next(folder.glob("*/cluster.json")).read_text())["nodes"]
    return Sample(now, {node["name"]: metrics_of(node["admin"]) for node in nodes}, threads)


def percentiles(growth: dict[str, float], name: str) -> str:
    buckets = sorted((float(key.split('"')[1]), n) for key, n in growth.items() if key.startswith(name + "_bucket"))
    bounds = [next(bound for bound, n in buckets if n >= share * buckets[-1][1]) for share in (0.5, 0.9, 0.99)]
    return " ".join(f"{1000 * bound:g}" for bound in bounds)


def report_owner(first: Sample, last: Sample) -> None:
    seconds = last.time - first.time
    growths = [{key: n - first.metrics[node].get(key, 0) for key, n in now.items()} for node, now in last.metrics.items()]
    owner = max(growths, key=lambda growth: growth["write_turns_total"])
    print(f"ms, p50 p90 p99: mailbox {percentiles(owner, 'queue_wait_seconds')}; gate {percentiles(owner, 'gate_wait_seconds')}")
    syncs, syncing = owner["log_syncs_total"], owner["log_sync_seconds_total"]
    print(f"log: {syncs / seconds:.0f} syncs/s of {1000 * syncing / syncs:.2f} ms, {owner['log_bytes_total'] / seconds / 1e6:.0f} MB/s")
    shares = defaultdict(list)
    for key, now in last.threads.items():
        shares[key[:2]].append([(n - then) / seconds for n, then in zip(now, first.threads.get(key, (0, 0, 0)))])
    process = max((key for key in shares if key[1] == "turn"), key=lambda key: max(shares[key]))[0]
    report_threads(shares, process)


def report_threads(shares: dict[tuple[str, str], list[list[float]]], owner: str) -> None:
    print("threads: the busiest's % in the program, kernel, waiting for a core, idle; the cores that all ran and waited for")
    print(f"{'':13}{'on the owner':>26} |{'on the other nodes':>26}")
    sides: dict[str, tuple[list[list[float]], list[list[float]]]] = defaultdict(lambda: ([], []))
    for (process, kind), threads in shares.items():
        sides[kind][process != owner].extend(threads)
    for kind, both in sorted(sides.items(), key=lambda item: -sum(sum(thread) for thread in item[1][0])):
        if sum(sum(thread) for thread in both[0] + both[1]) >= LEAST_CORES:
            print(f"{kind:13.13}" + " |".join(split(threads) for threads in both))


def split(threads: list[list[float]]) -> str:
    busiest = max(threads, key=sum, default=[0, 0, 0])
    ran, waited = sum(user + kernel for user, kernel, _ in threads), sum(thread[2] for thread in threads)
    return "".join(f"{100 * share:4.0f}" for share in [*busiest, max(0, 1 - sum(busiest))]) + f"{ran:5.1f}{waited:5.1f}"


def report_buyers(result: dict[str, Any]) -> None:
    hot = result["measured"]["hot"]
    print("ms, p50 p99:", "; ".join(f"{name} {hot[name]['p50']:.2f} {hot[name]['p99']:.2f}" for name in ("ownLagMs", "untilSentMs", "waitMs")))
    seconds = [it for it in result["seconds"] if "waitMs" in it["hot"] and "hotThreads" in it]
    seconds.sort(key=lambda it: float(it["hot"]["waitMs"]["p99"]), reverse=True)
    print("the worst seconds and the median one: second, p99, others' p99, gate's p99, hot thread's cores, us a grant, probe")
    for it in seconds[:WORST_SECONDS] + [seconds[len(seconds) // 2]]:
        figures = [it["fromSecond"], it["hot"]["waitMs"]["p99"], it["others"].get("waitMs", {}).get("p99"), it.get("gateWaitMs", {}).get("p99")]
        figures += [it["hotThreads"].get(name) for name in ("cores", "grantMicros", "probeMicros")]
        print(" ", *("-" if figure is None else f"{figure:.4g}" for figure in figures))


def main(flags: list[str]) -> int:
    with tempfile.TemporaryDirectory() as name:
        folder, samples = Path(name), list[Sample]()
        command = [str(Path(__file__).parent.parent / "holdfast"), "bench", "sale", "--dir", name, "--out", f"{name}/out", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as benchmark:
            assert benchmark.stdout is not None
            for line in benchmark.stdout:
                print(line, end="", flush=True)
                if line.startswith("Checking every answer") if samples else PROGRESS.match(line):
                    samples.append(sample(benchmark.pid, folder))
        if len(samples) >= 2 and (folder / "out/result.json").exists():
            report_owner(samples[0], samples[1])
            report_buyers(json.loads((folder / "out/result.json").read_text()))
        return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
