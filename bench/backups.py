#!/usr/bin/env python3
"""Measures the continuous backup and its stream of changes under the sale. For Linux.

    bench/backups.py site [--seconds 60] [-- FLAGS OF bench sale]
    bench/backups.py outage [--seconds 60] [-- FLAGS OF bench sale]
    bench/backups.py stream [--calm] [--postgres BIN] [-- --rate 5000]

`site` kills every node mid-sale, deletes the disks, restores the backup, and says how old the oldest missing hold is.
`outage` kills every node a third of the way in, and restarts them. The sale must pass its audit, the backup must end up
with just the cluster's rows, and a stream must meet no gap. Moments around the kill must have a beginning of each show's
audited holds, with all that had been seen by then. The moment of the kill is also restored into a new cluster.
`stream` keeps PostgreSQL's tables current, and times holds to their rows. Unless it is --calm, it then kills the show's
owner, the readers and the database. It compares the tables with `export`, and prints its figures and its verdict last.
All exit with 1 if what they find is wrong.
"""
import argparse
import hashlib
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
import zlib
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import Any, NamedTuple

HOLDFAST = str(Path(__file__).resolve().parent.parent / "holdfast")
PROVIDER, BASE_PORT, DATABASE_PORT = "127.0.0.1:16000", 16100, 16200
NAMES = f"r{int(time.time())}-"
WITNESSED = [f"{NAMES}{show}" for show in range(6)]  # The hot show, and the busiest of the others.
TYPES = ["show", "account"]
READER_HEAP = "-Xmx275m"  # What the manual gives a reader of 500,000 objects.
CATCH_UP_SECONDS_MAX = 900
DIFFERENCES = """
with exported as (
    select line->>'id' id, coalesce(line->>'cell', line->>'map') "name", coalesce('=' || (line->>'key'), '') "key", line->'value' "value" from lines),
  kept as (select id, cell "name", '' "key", value from holdfast.{0}_cells union all select id, map, '=' || key, value from holdfast.{0}_maps)
select count(exported.id), count(*) filter (where exported.value is distinct from kept.value) from exported full join kept using (id, name, key)
"""
cleanup = ExitStack()


class Sighting(NamedTuple):
    time: float
    show: str
    held_at: int


def start(log: Path, *command: Any, **variables: str) -> subprocess.Popen[bytes]:
    with log.open("ab") as out:
        process = subprocess.Popen(list(map(str, command)), stdout=out, stderr=out, start_new_session=True, env={**os.environ, **variables})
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
    def __init__(self, folder: Path, *flags: Any, scheme: str = "http"):
        log = folder.with_suffix(".log")
        log.unlink(missing_ok=True)
        self.process = start(log, HOLDFAST, "cluster", "--dir", folder, "--nodes", 5, "--base-port", BASE_PORT,
                             "--payments", f"{scheme}://{PROVIDER}", *flags)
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
        self.opened_at = time.time() - 1  # Its first line comes after a second.
        self.sightings: deque[Sighting] = deque()
        self.is_witnessed = True
        threading.Thread(target=self.witness, args=[cluster], daemon=True).start()

    def witness(self, cluster: Cluster) -> None:
        newest: dict[str, int] = {}
        while self.is_witnessed:
            for show in WITNESSED:
                with suppress(OSError, HTTPException):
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

    def moment(self, kind: str) -> float:
        return float(self.ask(f"select extract(epoch from moment) from holdfast.cursors where type = '{kind}'")[0])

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


def digest_of(kind: str, *source: Any) -> tuple[int, int]:
    """Returns how many rows `export` gives, and a sum of them that their order does not change."""
    rows = total = 0
    with subprocess.Popen([HOLDFAST, "export", kind, *source], stdout=subprocess.PIPE) as export:
        for line in export.stdout or ():
            rows, total = rows + 1, total + int.from_bytes(hashlib.md5(line).digest())
    if export.returncode:
        sys.exit(f"WRONG: {kind} cannot be exported.")
    return rows, total


class Outage(NamedTuple):
    moments: dict[str, float]
    sightings: list[Sighting]
    digests: dict[str, tuple[int, int]]
    sale_status: int


def sell_through_an_outage(folder: Path, given: argparse.Namespace) -> Outage:
    cluster = Cluster(folder / "cluster", "--backup", folder / "backup", scheme="h2c")
    reader = start(folder / "show.log", HOLDFAST, "changes", "show", "--backup", folder / "backup", "--follow", "--cursor", folder / "cursor")
    await_line(reader, folder / "show.log", "Following from")
    kill(reader)
    sale = Sale(folder, cluster, given.seconds, ["--patience", "120s", *given.flags])
    time.sleep(given.seconds / 3)
    for node in cluster.nodes:
        os.kill(node["pid"], signal.SIGKILL)
    killed_at = time.monotonic()
    time.sleep(1)
    nodes = [start(folder / f"{node['name']}.log", *node["command"]) for node in cluster.nodes]
    status = sale.process.wait()
    sale.is_witnessed = False
    print(*sale.log.read_text().splitlines()[-40:], sep="\n", flush=True)
    admin = cluster.nodes[0]["admin"].partition("//")[2]
    with ThreadPoolExecutor() as pool:
        digests = dict(zip(TYPES, pool.map(lambda kind: digest_of(kind, "--rate", "100", "--admin", admin), TYPES)))
    for process in *nodes, cluster.process:
        kill(process)
    sightings = list(sale.sightings)
    later = [it.time for it in sightings if it.time > killed_at + 1] or sys.exit("WRONG: no hold was seen after the kill.")
    moments = {"before the kill": killed_at - 1, "of the kill": killed_at, "in the outage": (killed_at + later[0]) / 2,
               "of the first hold after it": later[0], "of the middle hold after it": later[len(later) // 2], "of the last hold": later[-1]}
    return Outage(moments, sightings, digests, status)


def date_of(moment: float) -> str:
    return datetime.fromtimestamp(moment + time.time() - time.monotonic() + 0.001, UTC).isoformat()


def holds_of(*source: str) -> dict[str, list[tuple[int, int]]]:
    """Returns each show's holds in their order, each with a sum of what never changes in it."""
    shows = defaultdict(list)
    with subprocess.Popen([HOLDFAST, "export", "show", *source], stdout=subprocess.PIPE) as export:
        for row in (json.loads(line) for line in export.stdout or () if b'"holds"' in line):
            if row.get("map") == "holds":
                shows[row["id"]].append((row["key"], zlib.crc32(repr((row["value"]["buyer"], row["value"]["seats"])).encode())))
    if export.returncode:
        sys.exit(f"WRONG: {source} cannot be exported.")
    return {show: sorted(holds) for show, holds in shows.items()}


def has_right_moments(source: list[str], run: Outage) -> bool:
    """The sale's audit has compared the last holds with what buyers were told."""
    is_right = True
    with ProcessPoolExecutor(max(2, len(os.sched_getaffinity(0)) // 4)) as pool:
        newest = pool.submit(holds_of, *source)
        for name, job in {name: pool.submit(holds_of, *source, "--at", date_of(it)) for name, it in run.moments.items()}.items():
            shows, last = job.result(), newest.result()
            differing = sum(holds != last.get(show, [])[:len(holds)] for show, holds in shows.items())
            seen = [it for it in run.sightings if it.time <= run.moments[name]]
            missing = sum(it.held_at > shows.get(it.show, [(0, 0)])[-1][0] for it in seen)
            print(f"The moment {name} has {sum(map(len, shows.values()))} holds. It lacks {missing} of the {len(seen)} that were seen before it,"
                  f" and differs from the end in {differing} shows.", flush=True)
            is_right &= bool(seen) and not (differing or missing)
    return is_right


def is_restorable(folder: Path, run: Outage) -> bool:
    source = ["--backup", str(folder / "backup")]
    with ThreadPoolExecutor() as pool:
        command: list[Any] = [HOLDFAST, "changes", "show", *source, "--cursor", folder / "cursor"]
        following = pool.submit(subprocess.run, command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        differing = [kind for kind, digest in zip(TYPES, pool.map(lambda kind: digest_of(kind, *source), TYPES)) if digest != run.digests[kind]]
    stream = following.result()
    print(f"The cluster had {sum(rows for rows, _ in run.digests.values())} rows. The backup differs in these types: {differing}.")
    print(f"A stream from before the sale exits with {stream.returncode}, and says: {stream.stderr}", flush=True)
    are_right = has_right_moments(source, run)
    killed_at = run.moments["of the kill"]
    restored = Cluster(folder / "restored", "--restore", folder / "backup", "--at", date_of(killed_at), "--node-option=--rehearsal=0s")
    seen = [it for it in run.sightings if it.time <= killed_at][-500:]
    missing = sum(not restored.has(it) for it in seen)
    print(f"A cluster that was restored to the kill lacks {missing} of the last {len(seen)} holds that were seen before it.")
    return are_right and not (run.sale_status or differing or missing or stream.returncode or "Beginning again" in stream.stderr)


def outage(folder: Path, given: argparse.Namespace) -> bool:
    is_right = is_restorable(folder, sell_through_an_outage(folder, given))
    print("RIGHT" if is_right else "WRONG")
    return is_right


def require_running(readers: dict[str, subprocess.Popen[bytes]], folder: Path, until: float) -> None:
    for kind, reader in readers.items():
        if reader.poll() is not None or time.monotonic() > until:
            sys.exit(f"{(folder / f'{kind}.log').read_text()[-2000:]}\nWRONG: the reader of {kind} has ended, or does not catch up.")


def time_rows(sale: Sale, database: Database, seconds: int, check: Callable[[], None]) -> list[str]:
    waiting: set[Sighting] = set()
    lags = []
    until = time.monotonic() + seconds
    reached: dict[str, float] = {}
    behind = dict.fromkeys(TYPES, 0.0)
    while waiting or len(reached) < len(TYPES):
        check()
        while sale.sightings and sale.sightings[0].time < until:
            waiting.add(sale.sightings.popleft())
        for hold in database.present(sorted(waiting)[:2000]):
            waiting.remove(hold)
            lags.append(time.monotonic() - hold.time)
        for kind in TYPES:
            moment = database.moment(kind)
            if kind not in reached and moment > sale.opened_at:
                behind[kind] = max(behind[kind], time.time() - moment)
            if moment >= sale.opened_at + seconds:
                reached.setdefault(kind, time.time() - sale.opened_at)
        time.sleep(0.05)
    lags.sort()
    holds = int(database.ask("select count(*) from holdfast.show_maps where map = 'holds'")[0])
    return [
        f"From a hold to its row, of {len(lags)}: p50 {lags[len(lags) // 2]:.2f} s, p99 {lags[len(lags) * 99 // 100]:.2f} s, worst {lags[-1]:.2f} s.",
        *(f"The tables of {kind} were up to {behind[kind]:.1f} s behind, and had the sale's first {seconds} s after {reached[kind]:.1f} s." for kind in TYPES),
        f"They then had {holds} holds of all shows, which is {holds / reached['show']:.0f} a second.",
    ]


def compare(cluster: Cluster, database: Database, kind: str, check: Callable[[], None]) -> tuple[int, int]:
    """Returns how many rows `export` has, and in how many the tables differ from it."""
    with tempfile.TemporaryFile() as lines:
        subprocess.run([HOLDFAST, "export", kind, "--rate", "100", "--admin", cluster.nodes[0]["admin"].partition("//")[2]], stdout=lines, check=True)
        now = time.time()
        while database.moment(kind) <= now:
            check()
            time.sleep(0.2)
        lines.seek(0)
        steps = ["create temporary table lines (line jsonb)", r"copy lines from stdin (format csv, quote e'\x01', delimiter e'\x02')", DIFFERENCES.format(kind)]
        counts = subprocess.run([*database.psql, *(f"--command={it}" for it in steps)], stdin=lines, stdout=subprocess.PIPE, text=True, check=True)
    rows, wrong = map(int, counts.stdout.split("|"))
    return rows, wrong


def stream(folder: Path, given: argparse.Namespace) -> bool:
    database = Database(given.postgres)
    cluster = Cluster(folder / "cluster", "--backup", folder / "backup")

    def follow(kind: str) -> subprocess.Popen[bytes]:
        command = [HOLDFAST, "changes", kind, "--backup", folder / "backup", "--follow", "--to", database.url]
        return start(folder / f"{kind}.log", *command, HOLDFAST_JAVA_OPTS=READER_HEAP)

    readers = {kind: follow(kind) for kind in TYPES}
    for kind, reader in readers.items():
        await_line(reader, folder / f"{kind}.log", "Following from")
    sale = Sale(folder, cluster, given.seconds + (0 if given.calm else 25), given.flags)
    check = partial(require_running, readers, folder, time.monotonic() + given.seconds + CATCH_UP_SECONDS_MAX)
    figures = time_rows(sale, database, given.seconds, check)
    sale.is_witnessed = False
    if not given.calm:
        name = get(f"{cluster.nodes[0]['admin']}/objects/show/{WITNESSED[0]}")["owner"]
        owner = next(it for it in cluster.nodes if it["name"] == name)
        os.kill(owner["pid"], signal.SIGKILL)
        time.sleep(3)
        start(folder / "owner.log", *owner["command"])
        for kind in TYPES:
            kill(readers[kind])
            readers[kind] = follow(kind)
        time.sleep(8)
        database.crash()
        database.start()
    is_right = sale.process.wait() == 0
    for kind in TYPES:
        rows, wrong = compare(cluster, database, kind, check)
        restarts = (folder / f"{kind}.log").read_text().count("Beginning again")
        figures.append(f"Of the {rows} rows of {kind} that export has, {wrong} differ in the tables. Its stream restarted {restarts} times.")
        is_right &= rows > 0 and wrong == 0
    print(*sale.log.read_text().splitlines()[-40:], *figures, "RIGHT" if is_right else "WRONG", sep="\n", flush=True)
    return is_right


def main() -> int:
    installed = [it.parent for it in [*Path("/opt/holdfast-test-servers").glob("bin/initdb"), *Path("/usr/lib/postgresql").glob("*/bin/initdb")]]
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("kind", choices=["site", "outage", "stream"])
    parser.add_argument("flags", nargs="*")
    parser.add_argument("--seconds", type=int, default=60, help="of the sale; site and stream kill nothing before that")
    parser.add_argument("--calm", action="store_true", help="kill nothing")
    parser.add_argument("--postgres", type=Path, default=next(iter(installed), None), required=not installed, help="the folder of its programs")
    parser.add_argument("--dir", type=Path, help="keep the logs and the backup here")
    given = parser.parse_intermixed_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    with cleanup:
        folder = given.dir or Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="holdfast-backups-")))
        folder.mkdir(parents=True, exist_ok=True)
        is_right = {"site": site, "outage": outage, "stream": stream}[given.kind](folder.resolve(), given)
    return 0 if is_right else 1


if __name__ == "__main__":
    sys.exit(main())
