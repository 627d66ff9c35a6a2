#!/usr/bin/env python3
"""Prints where a fleet's time went, from what `phases.py pack` made on each machine.

    bench/timetable.py FOLDER [RUN]    FOLDER has a folder for each machine. RUN is by default "sale"

Each fault begins a phase. Seconds count from the sale's opening.
"""
import json
import lzma
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime
from functools import cache
from math import floor, inf
from pathlib import Path
from typing import Any, NamedTuple

from phases import P99_MILLIS_MAX, SECOND, STEADY_SECONDS
from recorder import TIMES, Counts

Row = dict[str, Any]

SOCKET_THREADS = ("loop", "http", "calls", "feed", "socket", "link")
DISK_THREADS = ("log", "store", "rocksdb", "wal")
SHARE_SECONDS_MIN = 10


class Phase(NamedTuple):
    name: str
    start: float
    end: float


class Machine:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.marks = self.rows("marks") + self.rows("power")
        self.began = next(mark for mark in self.marks if "role" in mark)
        self.role: str = self.began["role"]

    def text(self, pattern: str) -> str:
        return "".join(lzma.decompress(file.read_bytes()).decode(errors="replace") for file in self.folder.glob(pattern + ".xz"))

    @cache
    def rows(self, name: str) -> list[Row]:
        return [json.loads(line) for line in self.text(name).splitlines() if line.endswith("}")]

    def rates(self, name: str, start: float, end: float) -> Counts:
        """What grew in a second, over the records whose middles lie in that time."""
        total: Counts = defaultdict(float)
        seconds = 0.0
        for before, row in zip(self.rows(name), self.rows(name)[1:]):
            if start <= (before["t"] + row["t"]) / 2 < end and "first" not in row:
                seconds += row["t"] - before["t"]
                for key, value in row.items():
                    total[key] += value
        return defaultdict(float, {key: value / seconds for key, value in total.items() if key != "t"})

    def stolen(self, phase: Phase) -> float:
        times = self.rates("machine", phase.start, phase.end)
        return times["steal"] / (sum(times[name] for name in TIMES) or 1)

    def done_after(self, phase: Phase) -> float:
        """With a start, once it is ready. Otherwise once 99% of what it forwards is quick, for three seconds."""
        if phase.name == "start":
            return float(next((mark["t"] - phase.start for mark in self.marks if "ready" in mark), inf))
        rows = [row for row in self.rows("metrics") if phase.start + 1 <= row["t"] < phase.end + 1]
        for index in range(len(rows) - STEADY_SECONDS + 1):
            if all(map(is_quick, rows[index:index + STEADY_SECONDS])):
                return float(rows[index]["t"] - 1 - phase.start)
        return inf


def is_quick(row: Row) -> bool:
    def total(ending: str, legs: str) -> float:
        return float(sum(row.get(f"forward_{leg}_{ending}", 0) for leg in legs.split()))
    slow = total("seconds_count", "unsent direct gathered") - total("quick", "unsent direct gathered")
    return slow <= 0.01 * total("seconds_count", "direct gathered")


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))] if ordered else inf


def figures(*values: float, digits: int = 0) -> str:
    return "; ".join("never" if value == inf else f"{value:,.{digits}f}" for value in values)


class Run:
    def __init__(self, folder: Path, name: str) -> None:
        self.machines = [Machine(marks.parent) for marks in sorted(folder.glob("*/marks.xz"))]
        self.hosts = [machine for machine in self.machines if machine.role in ("small", "large")]
        first = next(machine for machine in self.machines if SECOND.search(machine.text(f"{name}.txt")))
        self.progress = first.text(f"{name}.txt")
        self.result: Row = json.loads(first.text(f"{name}-result.json") or "{}")
        # A line is printed 0.3 s after its second, or later.
        self.opened = min(float(line[1]) - int(line[2]) - 0.3 for line in SECOND.finditer(self.progress))
        self.closed = self.opened + len(SECOND.findall(self.progress))

    def printed_at(self, words: str) -> float:
        found = re.search(rf"^(\S+) {words}", self.progress, re.MULTILINE)
        return float(found[1]) if found else self.opened

    def phases(self) -> list[Phase]:
        making, warm = self.printed_at("Making"), self.printed_at("warm")
        marks = [(self.opened, "opening")] + sorted(
            (mark["t"], mark["fault"]) for host in self.hosts for mark in host.marks if "fault" in mark and self.opened < mark["t"] < self.closed)
        return [
            Phase("start", min(host.began["t"] for host in self.hosts), making),
            Phase("making shows", making, warm),
            Phase("steady", (warm + self.opened) / 2, self.opened),
            *(Phase(name, start, end) for (start, name), (end, _) in zip(marks, [*marks[1:], (self.closed, "")]))]

    def seconds(self, phase: Phase, traffic: str) -> list[Row]:
        start, end = floor(phase.start - self.opened), floor(phase.end - self.opened)
        return [second[traffic] for second in self.result.get("seconds", []) if start <= second["fromSecond"] < end and "waitMs" in second.get(traffic, {})]

    def back_after(self, phase: Phase, figure: str, millis_max: float) -> str:
        """By the seconds in which requests were due. That of the fault does not count as good."""
        is_good = [second["waitMs"][figure] <= millis_max and not second["unanswered"] for second in self.seconds(phase, "hot")]
        if not is_good:
            return ""
        offset = 0 if phase.name == "opening" else (phase.start - self.opened) % 1
        firsts = (first for first in range(1, len(is_good) - STEADY_SECONDS + 1) if all(is_good[first:first + STEADY_SECONDS]))
        return f"{figures(next(firsts, inf) - offset, digits=1)} ({is_good.count(False)} bad of {len(is_good)})"

    def waits(self, phase: Phase, traffic: str) -> str:
        waits = [second["waitMs"] for second in self.seconds(phase, traffic)]
        typical = (quantile((wait[figure] for wait in waits), 0.5) for figure in ("p50", "p99"))
        return figures(*typical, max(wait["p99"] for wait in waits)) if waits else ""

    def shares(self, phase: Phase) -> Counts:
        """In percent of all hosts' cores, until 90% were done, but for at least ten seconds."""
        done = quantile((host.done_after(phase) for host in self.hosts), 0.9)
        end = phase.end if phase.name in ("making shows", "steady") else min(phase.end, phase.start + max(done, SHARE_SECONDS_MIN))
        shares: Counts = defaultdict(float)
        for host in self.hosts:
            times = host.rates("machine", phase.start, end)
            for name in ("steal", "idle", "iowait"):
                shares[name] += times[name]
            for key, ticks in host.rates("threads", phase.start, end).items():
                shares[use_of(*key.rsplit(":", 1))] += ticks
        cores = sum(host.began["cores"] for host in self.hosts)
        return defaultdict(float, {use: ticks / cores for use, ticks in shares.items()})

    def last_host(self, phase: Phase) -> str:
        last = max(self.hosts, key=lambda host: host.done_after(phase))
        median = quantile((host.stolen(phase) for host in self.hosts), 0.5)
        had_fault = any("fault" in mark and phase.start <= mark["t"] < phase.end for mark in last.marks)
        return f"{last.began['host']}: {last.stolen(phase):.0%}; {median:.0%}" + (", and the fault" if had_fault else "")

    def mean_millis(self, phase: Phase, wait: str) -> float:
        rates = [host.rates("metrics", phase.start, phase.end) for host in self.hosts]
        return 1000 * sum(rate[f"{wait}_seconds_sum"] for rate in rates) / (sum(rate[f"{wait}_seconds_count"] for rate in rates) or 1)

    def highest(self, phase: Phase, gauge: str) -> float:
        return float(max((row.get(gauge, 0) for host in self.hosts for row in host.rows("metrics") if phase.start <= row["t"] < phase.end), default=0))

    def print_table(self) -> None:
        shares = {phase: self.shares(phase) for phase in self.phases()}

        def percent(*uses: str) -> Callable[[Phase], str]:
            return lambda phase: figures(*(shares[phase][use] for use in uses), digits=1)
        rows: dict[str, Callable[[Phase], str]] = {
            "phase": lambda phase: phase.name,
            "---": lambda _: "---",
            "from second; lasted": lambda phase: figures(phase.start - self.opened, phase.end - phase.start, digits=1),
            "full rate after, s": lambda phase: self.back_after(phase, "p99", P99_MILLIS_MAX),
            "a median within 100 ms after, s": lambda phase: self.back_after(phase, "p50", 100),
            "half; 90%; the last host done, s":
                lambda phase: figures(*(quantile((host.done_after(phase) for host in self.hosts), share) for share in (0.5, 0.9, 1)), digits=1),
            "the last host: its stolen share; the median's": self.last_host,
            "the hot show's typical p50; p99; worst p99, ms": lambda phase: self.waits(phase, "hot"),
            "the other shows'": lambda phase: self.waits(phase, "others"),
            "given up": lambda phase: figures(sum(second["unanswered"] for kind in ("hot", "others") for second in self.seconds(phase, kind))),
            "writing turns a second":
                lambda phase: figures(sum(host.rates("metrics", phase.start, phase.end)["write_turns_total"] for host in self.hosts)),
            "mean wait in the line; forwarded; mailbox; gate, ms":
                lambda phase: figures(*(self.mean_millis(phase, wait) for wait in ("forward_unsent", "forward_direct", "queue_wait", "gate_wait")), digits=1),
            "computing; compiling, % of all cores": percent("computing", "compiling"),
            "sending: the node; other processes and the kernel": percent("sending", "beside"),
            "disk: computing; idle with a sync under way": percent("disk", "iowait"),
            "stolen; taken by the fault": percent("steal", "thief"),
            "idle": percent("idle"),
            "threads that wait for a core": percent("queued"),
            "the backup's longest lag, s": lambda phase: figures(self.highest(phase, "backup_lag_seconds"), digits=1)}
        for title, cell in rows.items():
            print("|", " | ".join([title, *map(cell, shares)]), "|")

    def print_machines(self) -> None:
        print("\nin the sale (median/most): busy cores, stolen cores, packets sent again")
        for role in sorted({machine.role for machine in self.machines}):
            times = [machine.rates("machine", self.opened, self.closed) for machine in self.machines if machine.role == role]
            columns = ([sum(each[name] for name in names.split()) / unit for each in times]
                       for names, unit in (("user nice system irq softirq", 100), ("steal", 100)))
            again = [each["sent again"] for each in times]
            print(f"{role:12}", *(f"{quantile(column, 0.5):.2f}/{max(column):.2f}" for column in (*columns, again)))
        print(*Counter(machine.began["processor"] for machine in self.machines).items())

    def shards_story(self) -> list[tuple[float, str, Machine]]:
        """What the hosts logged of the hot show's shard, and when."""
        shard = [mark["shard"] for machine in self.machines for mark in machine.marks if "shard" in mark and mark["t"] < self.opened][-1]
        events = [(datetime.fromisoformat(found[1]).timestamp(), found[2], host) for host in self.hosts for line in host.text("n*.log").splitlines()
                  if re.search(rf"[\[ ]{shard}@", line) and (found := re.match(r'(\d{4}-.{18}Z) .*event="(\w+)"', line))]
        return sorted(events, key=lambda event: event[0])

    def print_seconds(self) -> None:
        print("\nsecond granted    p50    p99 | owner: µs a grant; cores for turns, loop, C2, stolen, idle;",
              "its mailbox and gate, ms; attempts; open calls | retries | events")
        story = self.shards_story()
        for second in (second for second in self.result.get("seconds", []) if second["fromSecond"] >= 0):
            start = self.opened + second["fromSecond"]
            owner = [host for time, event, host in story if event == "serving" and time < start + 1][-1]
            threads, times = owner.rates("threads", start - 0.5, start + 1.5), owner.rates("machine", start, start + 1)
            cores = [sum(ticks for key, ticks in threads.items() if key.startswith(kind) and "queued" not in key) for kind in ("turn", "loop", "C2")]
            gate, waits = owner.rates("metrics", start, start + 1), second["hot"].get("waitMs", defaultdict(float))
            print(f"{second['fromSecond']:6} {second['hot']['grantedPerSecond']:7.0f} {waits['p50']:6.0f} {waits['p99']:6.0f} | {owner.began['host']}",
                  f"{float(second.get('hotThreads', {}).get('grantMicros', 0)):4.0f};",
                  *(f"{ticks / 100:.1f}" for ticks in (*cores, times["steal"], times["idle"] + times["iowait"])),
                  *(f"{1000 * gate[f'{wait}_wait_seconds_sum'] / (gate[f'{wait}_wait_seconds_count'] or 1):4.0f}" for wait in ("queue", "gate")),
                  f"{gate['call_attempts_total']:6.0f} {gate['pending_calls']:6.0f} |", *second["hot"]["retries"].values(), "|",
                  *(f"{time - self.opened:.1f} {host.began['host']} {event};" for time, event, host in story if start <= time < start + 1))

    def print_audit(self) -> None:
        for name in ("wrong", "unanswered", "unaudited", "wrongByKind", "wrongByObject"):
            print(f"{name}: {self.result.get(name, 'NOT KNOWN')}")
        for name, count in self.result.get("counts", {}).items():
            if name.startswith("holds"):
                print(f"{name}: {count:,}")


def use_of(kind: str, state: str) -> str:
    if state == "queued":
        return "queued"
    if kind.startswith("/"):
        return "thief" if kind == "/thief" else "beside"
    if kind.startswith(("C1", "C2")):
        return "compiling"
    if kind.startswith(DISK_THREADS):
        return "disk"
    return "sending" if state == "kernel" and kind.startswith(SOCKET_THREADS) else "computing"


def main(folder: str, name: str = "sale") -> None:
    run = Run(Path(folder), name)
    run.print_table()
    run.print_machines()
    run.print_seconds()
    run.print_audit()


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(*sys.argv[1:])
