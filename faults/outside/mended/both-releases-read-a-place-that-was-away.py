#!/usr/bin/env python3
"""Until finish-upgrade, the earlier release must read what this one uploads after its place was away, and so must this one.

A cluster of 2d95dd09 is upgraded in turn. The place goes away twice. The nodes then go back in turn.
Both releases follow the stream throughout, export dates from all that time, and deploy a jar while the nodes are new.
With --kill a node is killed while the place is away, and the earlier build is 353c4c5f, since formats before 12 get a gap then.
"""
import json
import signal
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from staging.lib import scratch
from staging.releases import NEW, Release, earlier
from staging.rig import staged, verdict, within
from staging.tills import is_current, ring_for, tills

KILL = "--kill" in sys.argv
OLD = earlier("353c4c5f" if KILL else "2d95dd09")
folder = scratch()
place, away = folder / "place", folder / "away"
counts: dict[str, int] = {}
asked: list[tuple[float, dict[str, int]]] = []
broken: list[str] = []


def run(root: str, *words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([f"{root}/holdfast", *map(str, words)], capture_output=True, text=True, timeout=120)


def counts_in(text: str) -> dict[str, int]:
    rows = [json.loads(it) for it in text.split("\n")[:-1]]
    return {it["id"]: it["value"] for it in rows if it.get("cell") == "n"}


def note_date(seconds: float) -> None:
    ring_for(rig, seconds, counts)
    asked.append((time.time() + 0.3, dict(counts)))
    time.sleep(0.8)


def move_nodes(source: str, target: str) -> None:
    for name, node in rig.nodes.items():
        rig.stop(name, signal.SIGTERM)
        node["command"] = [it.replace(source + "/", target + "/") for it in node["command"]]
        rig.restart(name)
        staged(rig.whole(), "the cluster is not whole")
        note_date(1)


place.mkdir()
with Release(OLD, tills(), 21000, "--coordinators", 3, "--shards", 12, "--backup", place) as rig:
    note_date(3)
    staged(is_current(place), "the backup does not begin")
    asked.clear()
    streams = {root: folder / f"stream{index}" for index, root in enumerate((OLD, NEW))}
    for root, file in streams.items():
        rig.extra.append(subprocess.Popen([f"{root}/holdfast", "changes", "till", "--backup", place, "--follow"], stdout=open(file, "w")))
    move_nodes(OLD, NEW)
    for root in OLD, NEW:
        done = run(root, "deploy", tills(), *rig.admin())
        broken += [f"DEPLOY: {root} says {done.stderr}"] * (done.returncode != 0)
    for is_killed in False, KILL:
        place.rename(away)
        note_date(9)
        if is_killed:
            rig.stop("n2")
            rig.restart("n2")
        note_date(9)
        away.rename(place)
        note_date(5)
    witnesses = [it.name for it in place.glob("*/log/*.w*")]
    staged(witnesses, "no node has told of the time in which the place was away")
    move_nodes(NEW, OLD)
    if not within(60, lambda: run(OLD, "status", *rig.admin()).returncode == 0):
        broken.append("UNWELL: " + run(OLD, "status", *rig.admin()).stdout)
    for root, file in streams.items():
        if not within(30, lambda: counts_in(Path(file).read_text()) == counts) or Path(file).read_text().count('"restart"') > 1:
            broken.append(f"STREAM: that of {root} is behind, or began again")
        for date, expected in asked:
            done = run(root, "export", "till", "--backup", place, "--at", datetime.fromtimestamp(date, UTC).isoformat())
            if done.returncode or counts_in(done.stdout) != expected:
                broken.append(f"DATE: {root} does not give {datetime.fromtimestamp(date, UTC):%T}. {done.stderr}")
    print(len(asked), "dates,", sum(counts.values()), "writes,", len(witnesses), "witnesses")
verdict(broken)
