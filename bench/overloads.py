#!/usr/bin/env python3
"""Runs one kind of overload at the sale's full rate, and prints each figure's seconds on one line.

    bench/overloads.py KIND [MORE FLAGS OF bench sale]
"""
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

OUTAGE = "--duration 58s --at 3s:provider-down:30s"
SURGE = "--duration 30s --at 4s:surge=5x:20s --refusals count"
SURGE_RETURNING = "--duration 36s --at 4s:surge=5x:3s"
KINDS = {
    "outage": OUTAGE,
    "outage-takeover": f"{OUTAGE} --at 18s:kill-owner:36s --overlap",
    "majority": "--duration 28s --at 4s:pause-majority:10s --refusals count",
    "majority-returning": "--duration 36s --at 4s:pause-majority:10s",
    "surge": f"{SURGE} --connections 8000",
    "surge-returning": f"{SURGE_RETURNING} --connections 8000",
    "surge-usual-pool": SURGE,
    "surge-returning-usual-pool": SURGE_RETURNING,
}

# Each has its unit, and the places in a second's line whose numbers add up to it.
FIGURES = {
    "answered, thousands": (1000, r"hot +(\d+)/s"),
    "p99, ms": (1, r"hot [^|]* p99 +([\d.]+)"),
    "others' p99, ms": (1, r"others [^|]* p99 +([\d.]+)"),
    "charges' p99, s": (1000, r"charge +([\d.]+)"),
    "refused or retried, thousands": (1000, r"((?<=refused )\d+|\d+(?= retries))"),
    "cores": (1, r"([\d.]+) cores"),
}


def main(kind: str, more: list[str]) -> int:
    holdfast = str(Path(__file__).resolve().parent.parent / "holdfast")
    command = [holdfast, "bench", "sale", *KINDS[kind].split(), *more]
    series: dict[str, list[int]] = defaultdict(list)
    summary = ""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as benchmark:
        assert benchmark.stdout is not None
        for line in benchmark.stdout:
            if re.match(r" *\d+s .* hot ", line):
                for name, (unit, pattern) in FIGURES.items():
                    numbers = re.findall(pattern, line.replace(",", ""))
                    series[name].append(round(sum(map(float, numbers)) / unit))
                if line.split()[0] == command[command.index("--duration") + 1]:
                    for name, values in series.items():
                        print(f"{name}:", *values, flush=True)
            summary = line
    print(summary, end="")
    return benchmark.returncode


if __name__ == "__main__":
    known = sys.argv[1:] and sys.argv[1] in KINDS
    sys.exit(main(sys.argv[1], sys.argv[2:]) if known else f"{__doc__}\nThe kinds are {', '.join(KINDS)}.")
