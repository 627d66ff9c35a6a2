#!/usr/bin/env python3
"""The steps of a run of fleet.py on separate machines. OUT is what was given to its --out.

On the first load machine:

    bench/phases.py await OUT RUN LEAST MOST   waits until the sale has caught up and its show is at
                                               full strength, for LEAST to MOST seconds; names its owner
    bench/phases.py end OUT RUN SECONDS        waits until the benchmark has ended, and prints its report

On the show's owner:

    bench/phases.py starve OUT SHARE SECONDS   takes so much of every core, at real-time priority
    bench/phases.py stop OUT                   sends SIGTERM. fleet.py starts the node again
    bench/phases.py doom OUT                   leaves a process that notes the time: then cut the power

On every machine:

    bench/phases.py pack OUT FOLDER KB         compresses the records into so many kilobytes
"""
import json
import lzma
import os
import re
import signal
import sys
import time
from pathlib import Path

from recorder import get, note

SECOND = re.compile(r"^(\S+) +(\d+)s +hot +([\d,]+)/s p50 +(\S+) p99 +(\S+)", re.MULTILINE)
ENDED = "The benchmark has ended"
# The benchmark's own rule for the full rate.
P99_MILLIS_MAX, STEADY_SECONDS = 250, 3
THEFT_PERIOD_SECONDS = 0.004
# The most needed first.
PACKED = "marks power machine threads metrics *.txt */result.json *.log".split()


def text_of(file: Path) -> str:
    return file.read_text() if file.exists() else ""


def has_caught_up(progress: str, since: float) -> bool:
    p99s = [second[5] for second in SECOND.finditer(progress) if float(second[1]) > since + 1]
    return len(p99s) >= STEADY_SECONDS and all(
        p99 != "-" and float(p99.replace(",", "")) <= P99_MILLIS_MAX for p99 in p99s[-STEADY_SECONDS:])


def await_calm(out: Path, run: str, least_seconds: float, most_seconds: float) -> int:
    """The time counts from the sale's opening, if that is yet to come."""
    progress = out / f"{run}.txt"
    while not SECOND.search(text_of(progress)):
        if ENDED in text_of(progress):
            sys.exit(text_of(progress)[-2000:])
        time.sleep(0.2)
    began = time.time()
    show = [mark for mark in map(json.loads, text_of(out / "marks").splitlines()) if "show" in mark][-1]
    while True:
        place = json.loads(get(f"{show['admin']}/objects/show/{show['show']}") or "{}")
        shard = json.loads(get(f"{show['admin']}/shards/{place.get('shard', 0)}") or '{"trouble": "silent"}')
        is_calm = has_caught_up(text_of(progress), began) and not shard.get("trouble")
        waited = time.time() - began
        if waited >= (least_seconds if is_calm else most_seconds) or ENDED in text_of(progress):
            break
        time.sleep(0.5)
    print(*(line.partition(" ")[2][:46] for line in text_of(progress).splitlines()[-round(waited) - 3:]), sep="\n")
    print("caught up" if is_calm else "FAILED to catch up", shard.get("trouble") or "")
    print("owner:", show["hosts"].get(place.get("owner")), "replicas:", *map(show["hosts"].get, place.get("replicas", [])))
    return 0 if is_calm else 1


def await_end(progress: Path, seconds: float) -> int:
    deadline = time.time() + seconds
    while ENDED not in text_of(progress) and time.time() < deadline:
        time.sleep(0.5)
    print(*text_of(progress).splitlines()[-12:], sep="\n")
    return 0 if ENDED in text_of(progress) else 1


def starve(out: Path, share: float, seconds: float) -> None:
    """All cores are taken at the same moments, or Linux would move the node's threads to free ones."""
    note(out / "marks", fault="starved")
    end = time.monotonic() + seconds
    for core in os.sched_getaffinity(int(next(out.glob("n*.pid")).read_text())):
        if os.fork() == 0:
            os.sched_setaffinity(0, {core})
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
            Path("/proc/self/comm").write_text("thief")
            while (now := time.monotonic()) < end:
                if now % THEFT_PERIOD_SECONDS >= share * THEFT_PERIOD_SECONDS:
                    time.sleep(THEFT_PERIOD_SECONDS - now % THEFT_PERIOD_SECONDS)
            os._exit(0)


def stop(out: Path) -> None:
    pid = int(next(out.glob("n*.pid")).read_text())
    note(out / "marks", fault="stopped")
    os.kill(pid, signal.SIGTERM)
    while Path(f"/proc/{pid}/cwd").exists():
        time.sleep(0.1)


def doom(out: Path) -> None:
    def note_time() -> None:
        (out / "power.new").write_text(json.dumps({"t": round(time.time(), 2), "fault": "power lost"}))
        (out / "power.new").replace(out / "power")
    note_time()
    if os.fork() == 0:
        while True:
            time.sleep(0.05)
            note_time()


def pack(out: Path, folder: Path, room_bytes: int) -> None:
    """A file that does not fit loses its end."""
    for file in (file for pattern in PACKED for file in sorted(out.glob(pattern))):
        content = file.read_bytes()[:20 << 20]
        while len(packed := lzma.compress(content, preset=2)) > room_bytes and content:
            content = content[:len(content) // 2]
            print("cut", file.name)
        (folder / ("-".join(file.relative_to(out).parts) + ".xz")).write_bytes(packed)
        room_bytes -= len(packed)


def main(arguments: list[str]) -> int | str | None:
    match arguments:
        case ["await", out, run, least, most]:
            return await_calm(Path(out), run, float(least), float(most))
        case ["end", out, run, seconds]:
            return await_end(Path(out, f"{run}.txt"), float(seconds))
        case ["starve", out, share, seconds]:
            starve(Path(out), float(share), float(seconds))
        case ["stop", out]:
            stop(Path(out))
        case ["doom", out]:
            doom(Path(out))
        case ["pack", out, folder, kilobytes]:
            pack(Path(out), Path(folder), int(kilobytes) << 10)
        case _:
            return __doc__
    return None


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
