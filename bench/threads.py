#!/usr/bin/env python3
"""Runs a benchmark, and then says which threads of its nodes took the CPU. For Linux.

    bench/threads.py ./holdfast bench sale --duration 30s
"""
import re
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

PROGRESS = re.compile(r"\s*\d+s ")


class Thread(NamedTuple):
    kind: str
    ran: float
    waited: float
    wakeups: int


class Sample(NamedTuple):
    time: float
    threads: dict[str, Thread]


def descends_from(pid: int, ancestor: int) -> bool:
    while pid not in (0, ancestor):
        pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    return pid == ancestor


def sample(benchmark: int) -> Sample:
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            is_node = b"\0node\0" in (process / "cmdline").read_bytes()
            if is_node and descends_from(int(process.name), benchmark):
                threads.update(threads_of(process))
    return Sample(time.monotonic(), threads)


def threads_of(process: Path) -> dict[str, Thread]:
    threads = {}
    for task in (process / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            ran, waited, wakeups = map(int, (task / "schedstat").read_text().split())
            kind = re.sub(r"[-#]?\d+(?! )", "", (task / "comm").read_text().strip())
            threads[task.name] = Thread(kind, ran / 1e9, waited / 1e9, wakeups)
    return threads


def report(first: Sample, last: Sample) -> None:
    seconds = last.time - first.time
    kinds: dict[str, list[Thread]] = defaultdict(list)
    for task, now in last.threads.items():
        then = first.threads.get(task, Thread(now.kind, 0, 0, 0))
        kinds[now.kind].append(
            Thread(now.kind, now.ran - then.ran, now.waited - then.waited, now.wakeups - then.wakeups)
        )
    print("threads         cores busiest waiting wakeups/s")
    for kind, threads in sorted(kinds.items(), key=lambda item: -sum(t.ran for t in item[1])):
        cores = sum(t.ran for t in threads) / seconds
        if cores >= 0.03:
            busiest = max(t.ran for t in threads) / seconds
            waiting = sum(t.waited for t in threads) / seconds
            wakeups = sum(t.wakeups for t in threads) / seconds
            print(f"{kind:15} {cores:5.2f} {busiest:7.2f} {waiting:7.2f} {wakeups:9.0f}")


def main(command: list[str]) -> int:
    samples: list[Sample] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as benchmark:
        assert benchmark.stdout is not None
        for line in benchmark.stdout:
            print(line, end="", flush=True)
            if line.startswith("Checking every answer") if samples else PROGRESS.match(line):
                samples.append(sample(benchmark.pid))
    if len(samples) >= 2:
        report(samples[0], samples[1])
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) if sys.argv[1:] else __doc__)
