#!/usr/bin/env python3
"""Counts what nodes spend, and divides it by their writes. For Linux, with ss.

    bench/costs.py count SECONDS PID... > one-host.json
    bench/costs.py sum WRITES_PER_SECOND one-host.json another.json
"""
import json
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

from threads import threads_of

# Totals since some start, or else what they grew by in a second.
Counts = dict[str, float]

SOCKET = re.compile(r":(\d+) +\S+ +users:.*?pid=(\d+),.*\n.* segs_out:(\d+) segs_in:\d+(?: data_segs_out:(\d+))?")
COMPILERS = re.compile(r"cpu C[12] ")


def sample(pids: list[int]) -> Counts:
    counts: Counts = defaultdict(float)
    for pid in pids:
        for thread in threads_of(Path(f"/proc/{pid}")).values():
            counts[f"cpu {thread.kind}"] += thread.ran
            counts[f"switches {thread.kind}"] += thread.wakeups
    sockets = subprocess.run(["ss", "-tinpH"], capture_output=True, text=True, check=True).stdout
    for port, owner, segments, with_data in SOCKET.findall(sockets):
        if int(owner) in pids:
            counts["http bare"] += (int(segments) - int(with_data or 0)) * (port == "7000")
            counts["packets"] += int(segments)
            counts["bare acknowledgments"] += int(segments) - int(with_data or 0)
    cores = {f"cpu{core}" for pid in pids for core in os.sched_getaffinity(pid)}
    for core, *fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if core in cores:
            seconds = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields]
            counts["machine"] += sum(seconds[:3]) + sum(seconds[5:7])
            counts["steal"] += seconds[7]
    counts["time"] = time.monotonic()
    return counts


def per_second(first: Counts, last: Counts) -> Counts:
    """A thread or socket that has ended meanwhile takes its counts with it."""
    seconds = last["time"] - first["time"]
    return {name: max(0, now - first.get(name, 0)) / seconds for name, now in last.items()}


def report(hosts: list[Counts], writes_per_second: float) -> None:
    each: Counts = defaultdict(float)
    for host in hosts:
        for name, rate in host.items():
            each[name] += rate / writes_per_second
    cpu = {name: 1e6 * seconds for name, seconds in each.items() if name.startswith("cpu ")}
    compiling = sum(micros for name, micros in cpu.items() if COMPILERS.match(name))
    switches = sum(count for name, count in each.items() if name.startswith("switches "))
    print("for one write       µs  switches")
    for name, micros in sorted(cpu.items(), key=lambda item: -item[1])[:10]:
        print(f"{name[4:]:15} {micros:6.1f} {each['switches' + name[3:]]:9.2f}")
    print(
        f"a write: {sum(cpu.values()) - compiling:.0f} µs in nodes, {compiling:.0f} compiling,"
        f" {1e6 * each['machine'] - sum(cpu.values()):.0f} in all else on their cores,"
        f" {1e6 * each['steal']:.0f} stolen; {each['packets']:.2f} packets, of which"
        f" {each['bare acknowledgments']:.2f} bare acknowledgments; {switches:.2f} switches"
    )


def main(arguments: list[str]) -> str | None:
    match arguments:
        case ["count", seconds, *numbers] if numbers:
            pids = [int(number) for number in numbers]
            first = sample(pids)
            time.sleep(float(seconds))
            print(json.dumps(per_second(first, sample(pids))))
        case ["sum", writes, *files] if files:
            report([json.loads(Path(file).read_text()) for file in files], float(writes))
        case _:
            return __doc__
    return None


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
