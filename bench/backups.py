#!/usr/bin/env python3
"""Measures the continuous backup and its stream of changes under the sale. For Linux.

    bench/backups.py site [--seconds 60] [-- FLAGS OF bench sale]
    bench/backups.py stream --postgres BIN [-- --rate 5000]

`site` kills every node mid-sale, deletes the disks, restores the backup, and says how old the oldest missing hold is.
`stream` keeps PostgreSQL's tables current, and times holds to their rows. It then kills the show's owner, the readers and
the database, and compares the tables with `export`. Both exit with 1 if what they find is wrong.
"""
import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import deque
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple

HOLDFAST = str(Path(__file__).resolve().parent.parent / "holdfast")
PROVIDER, BASE_PORT, DATABASE_PORT = "127.0.0.1:16000", 16100, 16200
NAMES = f"r{int(time.time())}-"
WITNESSED = [f"{NAMES}{show}" for show in range(6)]  # The hot show, and the busiest of the others.
TYPES = ["show", "account"]
cleanup = ExitStack()


class Sighting(NamedTuple):
    time: float
    show: str
    held_at: int


def start(log: Path, *command: Any) -> subprocess.Popen[bytes]:
    with log.open("ab") as out:
        process = subprocess.Popen(list(map(str, command)), stdout=out, stderr=out, start_new_session=True)
    cleanup.callback(kill, process)
    return process


def kill(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def get(url: str) -> Any:
    with urllib.request.urlopen(url, timeout=10) as reply:
        return json.load(reply)


def await_line(process: subprocess.Popen[bytes], log: Path, pattern: str) -> None:
    while not re.search(pattern, log.read_text(), re.MULTILINE):
        if process.poll() is not None:
            sys.exit(log.read_text()[-2000:])
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder: Path, *flags: Any):
        log = folder.with_suffix(".log")
        log.unlink(missing_ok=True)
        self.process = start(log, HOLDFAST, "cluster", "--dir", folder, "--nodes", 5, "--base-port", BASE_PORT,
                             "--payments", f"http://{PROVIDER}", *flags)
        await_line(self.process, log, "The cluster is ready")
        self.file = folder / "cluster.json"
        self.nodes = json.loads(self.file.read_text())["nodes"]
        cleanup.callback(shutil.rmtree, Path(self.nodes[0]["run"]).parent, ignore_errors=True)

    def newest_holds(self, show: str, count: int) -> list[int]:
        url = f"{self.nodes[0]['http']}/shows/{show}"
        after = max(0, get(url)["version"] - count)
        return [hold["heldAt"] for hold in get(f"{url}/holds?after={after}&limit={count}")["holds"]]

    def has(self, hold: Sighting) -> bool:
        page = get(f"{self.nodes[0]['http']}/shows/{hold.show}/holds?after={hold.held_at - 1}&limit=1")
        return [it["heldAt"] for it in page["holds"]] == [hold.held_at]


class Sale:
    """A sale, and a witness who notes when each of some shows had saved its newest hold."""

    def __init__(self, folder: Path, cluster: Cluster, seconds: int, flags: list[str]):
        self.log = folder / f"{NAMES}sale.log"
        self.process = start(self.log, HOLDFAST, "bench", "sale", "--cluster", cluster.file, "--provider", PROVIDER, "--names", NAMES,
                             "--duration", f"{seconds}s", "--out", folder / f"{NAMES}sale", *flags)
        await_line(self.process, self.log, r"^ *\d+s ")
        self.sightings: deque[Sighting] = deque()
        self.is_witnessed = True
        threading.Thread(target=self.witness, args=[cluster], daemon=True).start()

    def witness(self, cluster: Cluster) -> None:
        newest: dict[str, int] = {}
        while self.is_witnessed:
            for show in WITNESSED:
                with suppress(OSError):
                    held_at = max(cluster.newest_holds(show, 30), default=0)
                    if held_at > newest.get(show, 0):
                        newest[show] = held_at
                        self.sightings.append(Sighting(time.monotonic(), show, held_at))
            time.sleep(0.02)

    def last_second(self) -> str:
        return str(re.findall(r"^ *\d+s .*", self.log.read_text(), re.MULTILINE)[-1])


class Database:
    def __init__(self, programs: Path):
        self.programs = programs
        self.data = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="holdfast-postgres-")))
        self.as_user = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] if os.geteuid() == 0 else []
        if self.as_user:
            shutil.chown(self.data, "nobody")
        self.url = f"jdbc:postgresql://127.0.0.1:{DATABASE_PORT}/postgres?user=bench"
        self.psql = [str(programs / "psql"), "-XAtq", f"postgresql://bench@127.0.0.1:{DATABASE_PORT}/postgres"]
        self.run("initdb", "-U", "bench", "-A", "trust", "-E", "UTF8", "--no-locale")
        self.start()
        cleanup.callback(self.crash)

    def run(self, program: str, *words: str) -> None:
        subprocess.run([*self.as_user, str(self.programs / program), "-D", str(self.data), *words], cwd=self.data, stdout=subprocess.DEVNULL, check=True)

    def start(self) -> None:
        self.run("pg_ctl", "start", "-w", "-l", "log", "-o", f"-h 127.0.0.1 -p {DATABASE_PORT} -k {self.data}")

    def crash(self) -> None:
        self.run("pg_ctl", "stop", "-w", "-m", "immediate")

    def ask(self, query: str) -> list[str]:
        return subprocess.run([*self.psql, "-c", query], capture_output=True, text=True, check=True).stdout.splitlines()

    def present(self, holds: list[Sighting]) -> list[Sighting]:
        keys = ", ".join(f"({place}, '{it.show}', '{it.held_at}')" for place, it in enumerate(holds))
        query = f"select n from (values {keys}) v (n, show, at), holdfast.show_maps where (id, map, key) = (show, 'holds', at)"
        return [holds[int(place)] for place in self.ask(query)] if holds else []


def site(folder: Path, given: argparse.Namespace) -> bool:
    backup = folder / "backup"
    backup.mkdir(exist_ok=True)
    cluster = Cluster(folder / "lost", "--backup", backup)
    sale = Sale(folder, cluster, given.seconds + 10, given.flags)
    time.sleep(given.seconds)
    print(sale.last_second())
    killed_at = time.monotonic()
    kill(cluster.process)
    sale.is_witnessed = False
    kill(sale.process)
    shutil.rmtree(folder / "lost")
    print(f"The backup has {sum(it.stat().st_size for it in backup.rglob('*')) / 1e6:.0f} MB.", flush=True)

    began = time.monotonic()
    restored = Cluster(folder / "restored", "--restore", backup, "--node-option=--rehearsal=0s")
    print(f"A new cluster served it after {time.monotonic() - began:.0f} s.")
    recent = [it for it in list(sale.sightings) if it.time > killed_at - 30]
    missing = [it for it in recent if not restored.has(it)]
    age = killed_at - min((it.time for it in missing), default=killed_at)
    print(f"It lacks {len(missing)} of the {len(recent)} holds that were sampled last. The oldest was seen {age:.2f} s before the kill.")
    return bool(recent) and age <= 5


def time_rows(sale: Sale, database: Database, seconds: float) -> None:
    waiting: set[Sighting] = set()
    lags = []
    until = time.monotonic() + seconds
    while waiting or time.monotonic() < until:
        while sale.sightings and sale.sightings[0].time < until:
            waiting.add(sale.sightings.popleft())
        for hold in database.present(sorted(waiting)[:2000]):
            waiting.remove(hold)
            lags.append(time.monotonic() - hold.time)
        time.sleep(0.05)
    lags.sort()
    print(f"From a hold to its row, of {len(lags)}: p50 {lags[len(lags) // 2]:.2f} s, p99 {lags[len(lags) * 99 // 100]:.2f} s, worst {lags[-1]:.2f} s.")
    print(sale.last_second(), flush=True)


def rows_of(lines: list[str]) -> dict[tuple[str, ...], Any]:
    return {tuple(str(row.get(it, "")) for it in ("id", "cell", "map", "key")): row["value"] for row in map(json.loads, lines)}


def equals_export(cluster: Cluster, database: Database, kind: str) -> bool:
    command = [HOLDFAST, "export", kind, "--admin", cluster.nodes[0]["admin"].partition("//")[2]]
    exported = rows_of(subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines())
    now = time.time()
    while database.ask(f"select moment > to_timestamp({now}) from holdfast.cursors where type = '{kind}'") != ["t"]:
        time.sleep(0.2)
    kept = rows_of(database.ask(f"select to_jsonb(t) from holdfast.{kind}_cells t union all select to_jsonb(t) from holdfast.{kind}_maps t"))
    print(f"The {len(kept)} rows of {kind} {'equal' if kept == exported else 'DIFFER FROM'} the {len(exported)} of export.", flush=True)
    return kept == exported


def stream(folder: Path, given: argparse.Namespace) -> bool:
    database = Database(given.postgres)
    cluster = Cluster(folder / "cluster", "--backup", folder / "backup")

    def follow(kind: str) -> subprocess.Popen[bytes]:
        return start(folder / f"{kind}.log", HOLDFAST, "changes", kind, "--backup", folder / "backup", "--follow", "--to", database.url)

    readers = [follow(kind) for kind in TYPES]
    await_line(readers[0], folder / "show.log", "Following from")
    sale = Sale(folder, cluster, given.seconds + (0 if given.calm else 25), given.flags)
    time_rows(sale, database, given.seconds)
    sale.is_witnessed = False
    if given.calm:
        return True
    name = get(f"{cluster.nodes[0]['admin']}/objects/show/{WITNESSED[0]}")["owner"]
    owner = next(it for it in cluster.nodes if it["name"] == name)
    os.kill(owner["pid"], signal.SIGKILL)
    time.sleep(3)
    start(folder / "owner.log", *owner["command"])
    for reader, kind in zip(readers, TYPES):
        kill(reader)
        follow(kind)
    time.sleep(8)
    database.crash()
    database.start()
    code = sale.process.wait()
    print(sale.log.read_text().splitlines()[-1], flush=True)
    return all([equals_export(cluster, database, kind) for kind in TYPES]) and code == 0


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("kind", choices=["site", "stream"])
    parser.add_argument("flags", nargs="*")
    parser.add_argument("--seconds", type=int, default=60, help="of the sale, before anything is killed")
    parser.add_argument("--calm", action="store_true", help="only time the stream")
    parser.add_argument("--postgres", type=Path, default="/opt/holdfast-test-servers/bin", help="the folder of its programs")
    parser.add_argument("--dir", type=Path, help="keep the logs and the backup here")
    given = parser.parse_intermixed_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    with cleanup:
        folder = given.dir or Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="holdfast-backups-")))
        folder.mkdir(parents=True, exist_ok=True)
        is_right = (site if given.kind == "site" else stream)(folder.resolve(), given)
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())
