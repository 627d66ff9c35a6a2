#!/usr/bin/env python3
"""Records one machine of a fleet until it is stopped. fleet.py starts it, and timetable.py reads it.

    bench/recorder.py FOLDER [ADMIN-URL NODE-PID]

Each line of a record is a JSON object with the time `t`, and with what has changed since the last.
"""
import json
import re
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

Counts = dict[str, float]

TIMES = "user nice system idle iowait irq softirq steal".split()
COUNTERS = re.compile(
    r"holdfast_(write_turns_total|log_syncs_total|refusals_total|call_attempts_total|\w+_requests_total"
    r"|(gate_wait|queue_wait|forward_\w+)_seconds_(sum|count|bucket\{le=\"0\.25\"))")
GAUGES = re.compile(r"holdfast_(pending_calls|probation_seconds|owned_shards|backup_lag_seconds) ")
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(url: str, timeout_seconds: float = 2) -> str | None:
    with suppress(OSError), DIRECT.open(url, timeout=timeout_seconds) as answer:
        return str(answer.read().decode())
    return None


def note(file: Path, **what: object) -> None:
    with file.open("a") as out:
        print(json.dumps({"t": round(time.time(), 2), **what}, separators=(",", ":")), file=out)


def machine() -> Counts:
    """Hundredths of a second, packets and kilobytes."""
    counts: Counts = defaultdict(float)
    with open("/proc/stat") as stat:
        counts.update(zip(TIMES, map(float, stat.readline().split()[1:])))
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        counts[f"{name} packets"], counts[f"{name} kb"] = int(fields[9]), int(fields[8]) >> 10
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in snmp if line.startswith("Tcp:"))
    counts["sent again"] = int(values[names.index("RetransSegs")])
    return counts


class Threads:
    """Hundredths of a second by kind of thread: in its program, in the kernel, and waiting for a core.

    The node's kinds are its threads' names. Every other process is one kind, which begins with a slash.
    """

    def __init__(self, node: str | None) -> None:
        self.node = node
        self.last: dict[Path, tuple[int, int, int]] = {}
        self.totals: Counts = defaultdict(float)

    def __call__(self) -> Counts:
        seen = {}
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                program = "/" + re.split(r"[/:]", (process / "comm").read_text().strip())[0]
                for task in list((process / "task").iterdir()):
                    with suppress(OSError):
                        seen[task] = self.count(task, None if process.name == self.node else program)
        self.last = seen
        return dict(self.totals)

    def count(self, task: Path, program: str | None) -> tuple[int, int, int]:
        name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
        fields = rest.split()
        now = int(fields[11]), int(fields[12]), int((task / "schedstat").read_text().split()[1]) // 10**7
        kind = program or re.sub(r"[-#]?\d+(?! )", "", name)
        for state, total, before in zip(("program", "kernel", "queued"), now, self.last.get(task, (0, 0, 0))):
            self.totals[f"{kind}:{state}"] += total - before
        return now


def metrics(admin: str) -> Counts:
    counts: Counts = defaultdict(float)
    for line in (get(f"{admin}/metrics") or "").splitlines():
        if (found := COUNTERS.match(line) or GAUGES.match(line)) and not line.endswith("NaN"):
            name = re.sub(r"\{.*", "", found[1]).replace("_seconds_bucket", "_quick")
            counts[name] += float(line.split()[-1])
    return counts


def record(file: Path, seconds: int, read: Callable[[], Counts]) -> None:
    """A gauge is written as it is, and so is all of the first reading."""
    last: Counts = {}
    while True:
        if now := read():
            changes = {name: value if GAUGES.match(f"holdfast_{name} ") else value - last.get(name, 0) for name, value in now.items()}
            note(file, **{name: round(value, 3) for name, value in changes.items() if value}, **({} if last else {"first": 1}))
            last = now
        time.sleep(seconds - time.time() % seconds)


def main(folder: Path, admin: str | None = None, node: str | None = None) -> None:
    threading.Thread(target=record, args=(folder / "machine", 1, machine), daemon=True).start()
    threading.Thread(target=record, args=(folder / "threads", 2, Threads(node)), daemon=True).start()
    if admin:
        threading.Thread(target=record, args=(folder / "metrics", 1, lambda: metrics(admin)), daemon=True).start()
        while get(f"{admin}/health/ready") is None:
            time.sleep(0.5)
        note(folder / "marks", ready=True)
    while node is None or Path("/proc", node, "cwd").exists():
        time.sleep(0.2)


if __name__ == "__main__":
    if len(sys.argv) not in (2, 4):
        sys.exit(__doc__)
    main(Path(sys.argv[1]), *sys.argv[2:])
