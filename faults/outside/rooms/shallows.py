#!/usr/bin/env python3
"""Has another program take most of some disks, while nodes are killed, emptied and cut off and the backup's place comes and goes.

It checks every answer, moments of the continuous backup, and the stream's lines and tables. Run it from the root of a built checkout, as root.
With --postgres and the folder of its programs, it keeps tables too.
"""
import argparse
import atexit
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from premises import isolate, premises
from staging.lib import scratch
from staging.rig import holdfast, verdict, within

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=150)
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--postgres")
options = parser.parse_args()
dice = random.Random(options.seed)
DIARIES, ATTICS = [f"d{it}" for it in range(20)], [f"a{it}" for it in range(4)]
FAULTS = ["kill", "stop", "pause", "cut", "kill all", "empty", "place", "none"]
confirmed: dict[str, dict[int, tuple[str, float, float]]] = {room: {} for room in DIARIES}
streamed: dict[tuple[str, int], str] = {}
seen = dict.fromkeys(DIARIES, 0)
statuses: Counter[str] = Counter()
broken: list[str] = []
dates: list[float] = []
is_over, lock, ops = threading.Event(), threading.Lock(), itertools.count()


def say(*words: object) -> None:
    print(time.strftime("%T"), *words)


def follow(*words: str) -> "subprocess.Popen[str]":
    command = ["./holdfast", "changes", "room", "--backup", str(place), "--follow", *words]
    reader = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    atexit.register(reader.kill)
    return reader


def read_lines() -> None:
    for text in follow().stdout or ():
        line = json.loads(text) if len(text) < 1000 else {}
        if "restart" in line and streamed:
            broken.append(f"RESTARTED: {line}")
            streamed.clear()
        elif line.get("map") == "diary":
            broken.extend([f"REPEATED: {line}"] * ((line["id"], line["key"]) in streamed))
            streamed[line["id"], line["key"]] = line["value"]["what"]


def catch_up_again_and_again() -> None:
    command = ["./holdfast", "changes", "room", "--backup", str(place), "--cursor", str(scratch() / "cursor")]
    while not is_over.wait(3):
        done = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        statuses[f"changes exits with {done.returncode}"] += 1
        broken.extend([f"FALSE ALARM: {done.stderr}"] * ("files are gone" in done.stderr or "Beginning again" in done.stderr))


def start_database() -> None:
    shutil.chown(folder := scratch(), "postgres")

    def do(tool: str, *words: str) -> None:
        subprocess.run([f"{options.postgres}/{tool}", "-D", folder, *words], user="postgres", cwd="/", stdout=subprocess.DEVNULL, check=True)

    do("initdb", "--no-sync", "--auth=trust", "-EUTF8")
    do("pg_ctl", "start", "-l", f"{folder}/log", "-o", f"-k {folder} -c fsync=off")
    atexit.register(do, "pg_ctl", "stop", "-m", "immediate")


def tables() -> dict[tuple[str, int], str]:
    query = "select id, key, value->>'what' from holdfast.room_maps where map = 'diary'"
    said = subprocess.run([f"{options.postgres}/psql", "-XAt", "-h127.0.0.1", "-Upostgres", "-c", query], capture_output=True, text=True)
    return {(room, int(key)): what for room, key, what in (it.split("|") for it in said.stdout.splitlines())}


def check_moment(date: float) -> None:
    code, said = holdfast("export", "room", "--backup", place, "--at", datetime.fromtimestamp(date, UTC).isoformat())
    if code:
        broken.append(f"REFUSED: {said}")
        return
    rows = [json.loads(text) for text in said.splitlines() if text.startswith("{") and len(text) < 1000]
    kept = {(row["id"], row["key"]): row["value"]["what"] for row in rows if row.get("map") == "diary"}
    for room, lines in confirmed.items():
        for n, (what, began, ended) in lines.items():
            broken.extend([f"LACKS: {date} {room} {n} {ended}"] * (ended < date - 0.002 and kept.get((room, n)) != what))
            broken.extend([f"EARLY: {date} {room} {n} {began}"] * (began > date + 0.002 and (room, n) in kept))


isolate()
(place := scratch() / "place").mkdir()
with premises("--backup", str(place), nodes=options.nodes, disk_megabytes=2000) as it:
    cluster = it.cluster

    def write_and_read() -> None:
        while not is_over.wait(0.04):
            room, (method, route) = random.choice(DIARIES), random.choice([("POST", f"add?op={next(ops)}"), ("GET", "last")])
            floor, began = seen[room], time.time()
            status, line = cluster.ask(random.choice(it.nodes), method, f"/rooms/{room}/{route}", timeout=3)
            with lock:
                statuses[f"{method} {status}"] += 1
                if status == 200 and line["n"]:
                    known = confirmed[room].setdefault(line["n"], (line["what"], began if method == "POST" else 0, time.time()))
                    broken.extend([f"FORKED: {room} {line}"] * (known[0] != line["what"]))
                if status == 200:
                    broken.extend([f"STALE: {room} gave {line} after {floor}"] * (line["n"] < floor + (method == "POST")))
                    seen[room] = max(seen[room], line["n"])

    def fill_and_empty(room: str) -> None:
        while not is_over.wait(0.6):
            cluster.ask(random.choice(it.nodes), "POST", f"/rooms/{room}/{'store' if random.random() < 0.97 else 'demolish'}", timeout=3)

    def strike(fault: str, node: str, seconds: int) -> None:
        if fault == "pause":
            cluster.pause(node)
            time.sleep(seconds)
            cluster.tell(signal.SIGCONT, node)
        elif fault == "cut":
            cluster.cut("shallows", [(node, other) for other in it.nodes if other != node])
            time.sleep(seconds)
            cluster.cut("shallows")
        elif fault == "place":
            place.rename(place.with_name("away"))
            time.sleep(seconds)
            place.with_name("away").rename(place)
        elif fault != "none":
            some = it.nodes if fault == "kill all" else [node]
            cluster.tell(signal.SIGTERM if fault == "stop" else signal.SIGKILL, *some)
            time.sleep(seconds)
            cluster.kill(*some)
            if fault == "empty":
                cluster.remove(node, "data", "run")
            cluster.start(*some)

    threads = [threading.Thread(target=write_and_read, daemon=True) for _ in range(8)]
    threads += [threading.Thread(target=fill_and_empty, args=[room], daemon=True) for room in ATTICS]
    for thread in *threads, threading.Thread(target=read_lines, daemon=True):
        thread.start()
    if options.postgres:
        start_database()
        follow("--to", "jdbc:postgresql://127.0.0.1/postgres?user=postgres")
    time.sleep(12)
    threading.Thread(target=catch_up_again_and_again, daemon=True).start()
    end = time.monotonic() + options.seconds
    while time.monotonic() < end and not any(each.startswith("SHORT") for each in broken):
        free = {node: dice.choice([400, 200, 100, 60, 45, 30]) for node in dice.sample(it.nodes, dice.choice([1, 1, 1, 2, 3]))}
        for node, megabytes in free.items():
            it.leave_free(node, megabytes)
        for turn in range(3):
            time.sleep(dice.uniform(2, 6))
            # Only the first finds every copy whole.
            fault = dice.choice([each for each in FAULTS if each != "empty" or turn == 0])
            node, seconds = dice.choice(it.nodes), dice.choice([1, 3, 8])
            say(fault, node, seconds, "s; free:", free, dict(statuses))
            statuses.clear()
            strike(fault, node, seconds)
            dates.append(round(time.time() + dice.uniform(-seconds, 3), 3))
            broken += [f"STOPPED: {node}" for node in it.revive()]
        for node in free:
            it.leave_free(node, None)
        began = time.monotonic()
        broken += [] if it.is_whole(70) else [f"SHORT: {holdfast('status', *it.admin())[1]}"]
        say(f"whole after {time.monotonic() - began:.0f} s")
    is_over.set()
    for thread in threads:
        thread.join()
    time.sleep(3)
    truth = {(room, line["n"]): line["what"] for room in DIARIES for line in cluster.insist("GET", f"/rooms/{room}/diary")["lines"]}
    broken += [f"LOST: {room} {n}" for room, lines in confirmed.items() for n, line in lines.items() if truth.get((room, n)) != line[0]]
    broken += [] if within(60, lambda: streamed == truth) else [f"LINES: {len(streamed)} of {len(truth)}"]
    broken += [] if not options.postgres or within(60, lambda: tables() == truth, 1) else [f"TABLES: {len(tables())} of {len(truth)}"]
    say(len(truth), "lines.", holdfast("status", *it.admin())[1] if os.environ.get("KEEP_LOGS") else "")
for date in dice.sample(dates, min(8, len(dates))):
    check_moment(date)
verdict(broken)
