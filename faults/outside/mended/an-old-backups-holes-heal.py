#!/usr/bin/env python3
"""2d95dd09 could leave holes in its continuous backup. An upgrade must heal them, and its commands must never give a wrong state.

    an-old-backups-holes-heal.py [restored|fast-clock|restored-after-a-fast-clock|lost-files|pruned]

The nodes are restarted in turn, a stream begins with the state, and the upgrade is finished. Once status is well, the newest moment
and the stream's consumer must have the cluster's state. Set OLD_2d95dd09 to a built checkout, to save its build.
"""
import glob
import json
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from staging.lib import scratch
from staging.releases import NEW, Release, each, earlier
from staging.rig import staged, verdict, within
from staging.versions import jar, saved

KIND, OLD = (sys.argv[1:] or ["restored"])[0], earlier("2d95dd09")
FAST = "FAKETIME=+1d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 FAKETIME_DISABLE_SHM=1".split()
APP = jar("""record Chit(long number) {}
  static final Message<Chit> CHIT = new Message<>("till", "chit", Chit.class);
  static final class Till { final Cell<Long> n; final Cell<byte[]> kept; final Sender<Chit> chits;
    Till(Context self) { n = self.cell("n", Long.class); kept = self.cell("kept", byte[].class); chits = self.sender(CHIT);
      self.on(CHIT, it -> { var b = new byte[30_000]; new Random().nextBytes(b); kept.set(b); n.set(it.number()); }); }
    Reply ring(Request r) { long now = n.get().orElse(0L) + 1; n.set(now);
      r.query("peer").ifPresent(it -> chits.send(it, new Chit(now))); return Reply.ok(now); } }
  public void define(Definition app) { app.type("till", Till::new).post("/tills/{id}", Till::ring); }""")


def read(root: str, *words: object, counts: dict[str, int] | None = None) -> dict[str, int] | str:
    """Applies the lines of export or changes, or gives its refusal."""
    done = subprocess.run([root + "/holdfast", *map(str, words)], capture_output=True, text=True, timeout=200)
    counts = {} if counts is None else counts
    for line in map(json.loads, done.stdout.splitlines()):
        if "restart" in line:
            counts.clear()
        elif line.get("cell") == "n":
            counts[line["id"]] = line["value"]
    print(time.strftime("%T"), words[0], "exits with", done.returncode, "and leaves", len(counts), "tills:", done.stderr.strip()[-400:])
    return done.stderr if done.returncode else counts


def restart(rig: Any, node: str, command: list[str]) -> None:
    rig.stop(node, signal.SIGTERM)
    rig.nodes[node]["command"] = command
    rig.restart(node)
    staged(rig.whole(), node + " does not come back")


def ring(rig: Any) -> None:
    """Half of the tills are never written again, so no later entry mends them."""
    once = f"r{time.time_ns()}-"
    each(lambda it: saved(rig, f"/tills/{once if it % 2 else 'r'}{it}"), range(60))


def with_a_fast_clock(place: Path) -> Any:
    rig = Release(OLD, APP, 21000, "--shards", 12, "--backup", place)
    ring(rig)
    right = rig.nodes["n3"]["command"]
    restart(rig, "n3", ["env", "LD_PRELOAD=" + glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], *FAST, *right])
    time.sleep(2)
    restart(rig, "n3", right)
    ring(rig)
    time.sleep(7)
    return rig


def with_lost_files(place: Path) -> Any:
    rig = Release(OLD, APP, 21000, "--shards", 12, "--backup", place)
    ring(rig)
    time.sleep(3)
    before = set(place.glob("*/log/*/*/*"))
    ring(rig)
    time.sleep(2)
    lost = set(place.glob("*/log/*/*/*")) - before
    time.sleep(6)
    for file in lost:
        file.unlink()
    return rig


def with_a_short_retention(place: Path) -> Any:
    """It has no holes, but both builds remove files throughout."""
    rig = Release(OLD, APP, 21000, "--shards", 12, "--backup", place, "--node-option=--backup-retention=30s")
    for _ in range(12):
        ring(rig)
        time.sleep(4)
    return rig


def restored_with_a_backlog(first: Path, place: Path) -> Any:
    with Release(OLD, APP, 21100, "--shards", 192) as rig:
        each(lambda it: saved(rig, f"/tills/office?peer=t{it}"), range(2000))
        for node in list(rig.nodes):
            restart(rig, node, [*rig.nodes[node]["command"], f"--backup={first}"])
        staged(within(90, lambda: len(it := read(OLD, "export", "till", "--backup", first)) == 2001 and isinstance(it, dict)), "no backup")
    (link := scratch() / "link").symlink_to(place)
    outage = threading.Thread(target=lambda: within(90, lambda: list(place.glob("*/continuous-backup")), 0.02) and link.unlink())
    outage.start()
    rig = Release(OLD, APP, 21000, "--restore", first, "--backup", link, heap="1g")
    outage.join()
    link.symlink_to(place)
    return rig


def with_holes(place: Path) -> Any:
    first = scratch()
    if KIND == "restored-after-a-fast-clock":
        with_a_fast_clock(first).__exit__()
        return Release(OLD, APP, 21200, "--restore", first, "--backup", place)
    if KIND == "restored":
        return restored_with_a_backlog(first, place)
    return {"fast-clock": with_a_fast_clock, "lost-files": with_lost_files, "pruned": with_a_short_retention}[KIND](place)


place, cursor, broken = scratch(), scratch() / "cursor", []
consumer: dict[str, int] = {}
with with_holes(place) as rig:
    ring(rig)
    time.sleep(10)
    live = read(OLD, "export", "till", *rig.admin())
    print("The earlier build's newest moment is", "right" if read(OLD, "export", "till", "--backup", place) == live else "wrong")
    for node in list(rig.nodes):
        restart(rig, node, [it.replace(OLD + "/", NEW + "/") for it in rig.nodes[node]["command"]])
    rig.root = NEW
    print(*rig.run("status"))
    if isinstance(got := read(NEW, "export", "till", "--backup", place), dict) and got != live:
        broken.append(f"WRONG MOMENT: before finish-upgrade, export gives {len(got)} of {len(live)} tills, or other counts")
    read(NEW, "changes", "till", "--backup", place, "--cursor", cursor, counts=consumer)
    staged(rig.run("finish-upgrade")[0] == 0, "the upgrade cannot be finished")
    staged(within(120, lambda: rig.run("status")[0] == 0, 2), "status is not well")
    ring(rig)
    live = read(NEW, "export", "till", *rig.admin())
    if not within(60, lambda: read(NEW, "export", "till", "--backup", place) == live, 5):
        broken.append("NOT HEALED: a minute after status was well, the newest moment is not the cluster's state")
    if not within(20, lambda: read(NEW, "changes", "till", "--backup", place, "--cursor", cursor, counts=consumer) == live, 5):
        broken.append(f"WRONG STREAM: its consumer has {len(consumer)} of {len(live)} tills, or other counts")
    print(*rig.run("status"))
verdict(broken)
