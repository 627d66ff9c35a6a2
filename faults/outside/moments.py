"""For promise-check.py --backup: follows the continuous backup during the faults, and afterwards reads and restores its moments."""
import collections
import glob
import http.server
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

now = time.time
ROUNDING = 0.002  # A moment is a whole millisecond.
CLOCK_ERROR_MAX = 10  # Nodes correct a lone clock that is further out, and forget it within twice as long.
NEW_BACKUP_SECONDS = 30  # A rebuilt coordinator begins another backup, which needs its bases.
DATABASE_PORT, STAND_IN_PORT, RESTORED_PORT = 6998, 6997, 8000
STEPS = "heldAt", "paidAt", "endedAt"
TITLES = {
    "P194": "a moment has the writes saved before it, and no later one",
    "P195": "a moment has only saved writes, and whole turns",
    "P196": "a moment has no ticket twice, or without its cause",
    "P197": "every moment can be restored",
    "P199": "a restore into more shards keeps holds, keys, timers, calls and messages",
    "P200": "the stream has only saved changes, in order, and misses none",
    "P201": "PostgreSQL's tables show their cursor's moment",
}
# A show is as it was at a version if it has that many changes, and none above it.
SAMPLE = """
select json_build_array(extract(epoch from moment), (select json_object_agg(id, array[changes, version]) from (
  select id, count(*) + count(value->>'paidAt') + count(value->>'endedAt') as changes,
    max(coalesce(value->>'endedAt', value->>'paidAt', value->>'heldAt')::bigint) as version
  from holdfast.show_maps where map = 'holds' group by id) shows)) from holdfast.cursors where type = 'show'
"""
ROWS = "select json_build_object('id', id, 'map', map, 'key', key::bigint, 'value', value) from holdfast.show_maps where map = 'holds'"


def instant(moment):
    return datetime.fromtimestamp(moment + 0.0001, timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def maps_in(lines, name):
    """Returns each object's values in that map, in the order of their keys."""
    maps = collections.defaultdict(dict)
    for row in lines:
        if row.get("map") == name:
            maps[row["id"]][row["key"]] = row["value"]
    return {thing: [rows[key] for key in sorted(rows)] for thing, rows in maps.items()}


def whole_lines(text):
    return [json.loads(line) for line in text.split("\n")[:-1]]


class Database:
    def __init__(s):
        s.tools, s.folder = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1], tempfile.mkdtemp()
        shutil.chown(s.folder, "postgres")
        s.do("initdb", "--no-sync", "--auth=trust")
        s.start()

    def do(s, tool, *words):
        command = [f"{s.tools}/{tool}", "-D", s.folder, *words]
        subprocess.run(command, user="postgres", cwd="/", stdout=subprocess.DEVNULL, check=True)

    def start(s):
        s.do("pg_ctl", "start", "-l", s.folder + "/log", "-o", f"-p {DATABASE_PORT} -k {s.folder}")

    def crash(s):
        s.do("pg_ctl", "stop", "-m", "immediate")

    def ask(s, query):
        command = [f"{s.tools}/psql", "-XAtq", "-h127.0.0.1", f"-p{DATABASE_PORT}", "-Upostgres", "-c", query]
        return whole_lines(subprocess.run(command, capture_output=True, text=True).stdout)


class StandIn(http.server.BaseHTTPRequestHandler):
    """The restored cluster's provider, which approves everything."""

    protocol_version, disable_nagle_algorithm, calls = "HTTP/1.1", True, []

    def do_POST(s):
        body = json.loads(s.rfile.read(int(s.headers["Content-Length"])))
        s.calls.append((s.path, s.headers["Idempotency-Key"], body))
        s.wfile.write(b'HTTP/1.1 200 OK\r\nContent-Length: 21\r\n\r\n{"status":"%s"}' % s.word())

    def word(s):
        return b"approved" if s.path == "/charges" else b"refunded"


class StandInServer(http.server.ThreadingHTTPServer):
    request_queue_size = 4096

    def handle_error(s, *_):
        """A node may hang up."""


class Operator:
    def __init__(s, folder, options):
        s.folder, s.server, s.dice = folder, options.server, random.Random(f"operator {options.seed}")
        s.place, s.over, s.readers, s.lives = folder + "/backup", threading.Event(), {}, itertools.count()
        s.samples, s.exits, s.database, s.followed = [], [], None, s.place
        s.thread = threading.Thread(target=s.follow, daemon=True)
        os.makedirs(s.place, exist_ok=True)

    def folder_at(s, moment):
        """That of the generation which had begun by then, or the place while it has only one."""
        begun = sorted((os.path.getmtime(it), os.path.dirname(it)) for it in glob.glob(s.place + "/*/continuous-backup"))
        return [it for at, it in begun if at <= moment or it == begun[0][1]][-1] if len(begun) > 1 else s.place

    def begin(s):
        s.database = Database()
        s.thread.start()

    def restart(s, reader):
        if old := s.readers.get(reader):
            if old.poll() is not None:
                s.exits.append((reader, now(), old.returncode))
            old.kill()
            old.wait()
        url = f"jdbc:postgresql://127.0.0.1:{DATABASE_PORT}/postgres?user=postgres"
        flags = ["--to", url] if reader == "tables" else ["--cursor", s.folder + "/cursor"]
        s.readers[reader] = subprocess.Popen(
            [s.server, "changes", "show", "--backup", s.followed, "--follow", *flags],
            stdout=open(f"{s.folder}/{reader}.{next(s.lives):03}.out", "w"),
            stderr=open(f"{s.folder}/{reader}.err", "a"),
        )

    def follow_afresh(s, folder):
        """A reader rightly ends when another generation's backup has begun."""
        while s.readers:
            (process := s.readers.popitem()[1]).kill()
            process.wait()
        subprocess.run(["rm", "-f", s.folder + "/cursor"], check=True)
        s.database.ask("drop schema if exists holdfast cascade")
        with open(f"{s.folder}/lines.{next(s.lives):03}.out", "w") as out:
            print(json.dumps({"generation": folder}), file=out)
        s.followed = folder
        s.restart("lines")
        s.restart("tables")

    def follow(s):
        """Samples the tables, and now and then kills a reader or the database."""
        s.restart("lines")
        s.restart("tables")
        while not s.over.wait(2):
            s.samples += s.database.ask(SAMPLE)
            if s.followed != (newest := s.folder_at(now())):
                s.follow_afresh(newest)
            if (roll := s.dice.random()) < 0.08:
                s.restart("lines" if roll < 0.04 else "tables")
            elif roll < 0.1:
                s.database.crash()
                s.database.start()

    def catch_up(s, ended):
        """Gives both readers a minute to reach the end of the sale."""
        s.over.set()
        s.thread.join()
        while now() < ended + 60 and not any(moment > ended for moment, _ in s.database.ask(SAMPLE)):
            time.sleep(1)
        return dict(samples=s.samples, exits=s.exits, tables=maps_in(s.database.ask(ROWS), "holds"))

    def close(s):
        s.over.set()
        if s.thread.is_alive():
            s.thread.join()
        while s.readers:
            (process := s.readers.popitem()[1]).kill()
            process.wait()
        if database := s.database:
            s.database = None
            database.crash()
            shutil.rmtree(database.folder)

    def export(s, kind, name, moment):
        command = [s.server, "export", kind, "--backup", s.folder_at(moment), "--at", instant(moment)]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.stderr[-500:] if done.returncode else maps_in(whole_lines(done.stdout), name)

    def read(s, moment):
        return moment, s.export("show", "holds", moment), s.export("account", "tickets", moment)

    def look_back(s, run, restored_type, read_ledgers):
        """With the cluster gone, reads moments from around its faults and its end, and restores one of the former."""
        with open(s.folder + "/lines.last.out", "w") as out:
            last = [s.server, "changes", "show", "--backup", s.folder_at(now()), "--cursor", s.folder + "/cursor"]
            subprocess.run(last, stdout=out)
        edges = [edge for fault in run["faults"] for edge in (fault.applied, fault.healing)]
        times = [edge + s.dice.uniform(-0.3, 1) for edge in s.dice.sample(edges, min(7, len(edges)))] + [run["ended"]]
        for crash in (it for it in run["faults"] if it.kind == "kill all"):
            times += [crash.applied - 0.2, crash.healed]
        with ThreadPoolExecutor(3) as pool:
            moments = list(pool.map(s.read, (round(it, 3) for it in times if it <= run["ended"])))
        usable = [moment for moment, *parts in moments if not any(isinstance(it, str) for it in parts)]
        return dict(
            moments=moments,
            restored=usable and s.restore(usable[0], run, restored_type, read_ledgers),
            stream=[whole_lines(open(it).read()) for it in sorted(glob.glob(s.folder + "/lines.*.out"))],
        )

    def restore(s, moment, run, restored_type, read_ledgers):
        ops, late = run["ops"], ROUNDING + CLOCK_ERROR_MAX * bool(run["clocks"].steps)
        provider = StandInServer(("127.0.0.1", STAND_IN_PORT), StandIn)
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        folder = s.folder + "/cluster/restored"
        flags = f"--nodes 3 --shards 30 --heap 768m --base-port {RESTORED_PORT} --node-option=--rehearsal=0s".split()
        flags += ["--dir", folder, "--restore", s.folder_at(moment), "--at", instant(moment)]
        launcher = subprocess.Popen(
            [s.server, "cluster", *flags, "--payments", f"http://127.0.0.1:{STAND_IN_PORT}"],
            stdout=open(s.folder + "/restored.log", "w"),
            stderr=subprocess.STDOUT,
        )
        try:
            while not os.path.exists(folder + "/cluster.json"):
                if launcher.poll() is not None:
                    return open(s.folder + "/restored.log").read()[-1000:]
                time.sleep(0.2)
            cluster, end, before = restored_type(json.load(open(folder + "/cluster.json"))), now() + 90, None
            while (state := read_ledgers(cluster)) != before or has_open_holds(state[0]):
                if now() > end:
                    break
                before = state
                time.sleep(3)
            answered = [(op, it) for op in ops if op.key and op.kind in ("hold", "release") for it in op.tries]
            kept = [(op, it) for op, it in answered if it.status in (200, 201, 409) and it.ended < moment - late]
            kept.sort(key=lambda pair: pair[1].ended)
            repeats = [
                (str(op), (it.status, json.loads(it.body)), cluster.repeat(op))
                for op, it in kept[-200:] + s.dice.sample(kept, min(200, len(kept)))
            ]
            return moment, *state, list(StandIn.calls), repeats
        finally:
            launcher.terminate()
            launcher.wait()


def has_open_holds(ledgers):
    return any(hold["state"] == "held" for holds, _ in ledgers.values() for hold in holds)


def essence(hold):
    return hold["buyer"], hold["seats"], hold["state"].lower(), *map(hold.get, STEPS)


def version_of(hold):
    return max(hold.get(step) or 0 for step in STEPS)


def as_at(hold, version):
    paid, ended = (hold[step] if (hold[step] or version + 1) <= version else None for step in STEPS[1:])
    state = hold["state"] if ended else "paid" if paid else "held"
    return essence({**hold, "paidAt": paid, "endedAt": ended, "state": state})


class Verdicts:
    """Adds to the verdicts of a Judge that has been through the shows."""

    def __init__(s, judge):
        s.judge, s.check = judge, judge.check
        s.__dict__.update(judge.backup)
        s.ledgers = {show: holds for show, (holds, _) in judge.ledgers.items()}

    def run(s):
        for moment, shows, accounts in s.moments:
            s.moment(moment, shows, accounts)
        for moment, shows in s.samples:
            for show in s.ledgers:
                changes, version = (shows or {}).get(show, (0, 0))
                s.check("P201", changes == version, moment, lambda: f"{show} has {changes} changes up to {version}")
                s.dating("P201", show, moment, version)
        s.same_as_ledgers("P201", s.tables)
        s.lines()
        for reader, moment, status in s.exits:
            s.check("P200", False, moment, lambda: f"the reader of {reader} ended by itself, with {status}")
        if isinstance(s.restored, tuple):
            s.restore(*s.restored)
        else:
            s.check("P199", False, 0, lambda: f"nothing was restored: {s.restored}")

    def slack(s, moment):
        """By how much the nodes' clocks may date a write late, and by how much early."""
        reach = 2 * CLOCK_ERROR_MAX
        least, most = s.judge.clocks.errors(s.judge.stalls, moment - reach, moment + reach)
        return (ROUNDING + min(CLOCK_ERROR_MAX, max(0, it)) for it in (most, -least))

    def dating(s, promise, show, moment, version):
        late, early = s.slack(moment)
        least = s.judge.seen[show].by(moment - late)
        later = (
            body["version"]
            for op, _, body in s.judge.answers[show]
            if "version" in body and op.tries[0].began > moment + early
        )
        most = min(later, default=version)
        s.check(
            promise,
            least <= version <= most,
            moment,
            lambda: f"{show} at {instant(moment)} has version {version}, and not {least} to {most}",
        )

    def gap(s, moment, words):
        """Only the time between one generation's backup and the next may be missing."""
        rebuilt = any(it.kind == "rebuild" for it in s.judge.near(moment - NEW_BACKUP_SECONDS, moment + 6))
        s.judge.notes["moments refused between two generations"] += rebuilt
        s.check("P197", rebuilt, moment, lambda: f"{instant(moment)}: {words}")

    def moment(s, moment, shows, accounts):
        if refusal := next((it for it in (shows, accounts) if isinstance(it, str)), None):
            return s.gap(moment, refusal)
        s.judge.counts["P197"] += 1
        versions = {show: max(map(version_of, shows.get(show, ())), default=0) for show in s.ledgers}
        for show, version in versions.items():
            s.dating("P194", show, moment, version)
            wanted = [as_at(hold, version) for hold in s.ledgers[show] if hold["heldAt"] <= version]
            for got, due in itertools.zip_longest(map(essence, shows.get(show, ())), wanted):
                s.check("P195", got == due, moment, lambda: f"{show} at {instant(moment)} has {got} for {due}")
        for account, tickets in accounts.items():
            for got, due in zip(tickets, s.judge.accounts[account] + [None] * len(tickets)):
                sound = got == due and got["paidAt"] <= versions[got["show"]]
                s.check("P196", sound, moment, lambda: f"{account} at {instant(moment)} has {got} for {due}")
        saved_by = moment - next(s.slack(moment))
        for op, attempt, body in s.judge.answers[None]:
            if attempt.ended < saved_by:
                enough = len(accounts.get(op.about, ())) >= len(body["tickets"])
                s.check("P194", enough, moment, lambda: f"{instant(moment)} lacks tickets of {op}")

    def same_as_ledgers(s, promise, shows):
        for show, holds in s.ledgers.items():
            for got, due in itertools.zip_longest(map(essence, shows.get(show, ())), map(essence, holds)):
                s.check(promise, got == due, s.judge.ended, lambda: f"at the end, {show} has {got} for {due}")

    def lines(s):
        """A reader that was killed may repeat its last lines, so order is judged within each of its lives."""
        holds, rows = {(show, it["heldAt"]): it for show in s.ledgers for it in s.ledgers[show]}, []
        is_first, began_state = True, False
        for life in s.stream:
            latest, may_be_in_state = {}, began_state
            began_state = is_first or (began_state and not life) or any("restart" in row for row in life)
            is_first = False
            for row in life:
                if "generation" in row:
                    is_first, rows = True, []
                elif "restart" in row:
                    since = re.search(r"\d{4}-\S+Z", row["restart"])
                    if not (may_be_in_state and "ended within its state" in row["restart"]):
                        s.gap(datetime.fromisoformat(since[0]).timestamp() if since else 0, row["restart"])
                    latest, rows = {}, []
                elif row.get("map") == "holds":
                    name, version = (row["id"], row["key"]), version_of(row["value"])
                    true = name in holds and essence(row["value"]) == as_at(holds[name], version)
                    s.check("P200", true and version > latest.get(name, 0), 0, lambda: f"the stream has {row}")
                    latest[name] = version
                    rows.append(row)
        s.same_as_ledgers("P200", maps_in(rows, "holds"))

    def restore(s, moment, ledgers, accounts, calls, repeats):
        def check(holds, evidence):
            s.check("P199", holds, moment, lambda: f"restored at {instant(moment)}: {evidence()}")

        shows, due = next(it[1] for it in s.moments if it[0] == moment), collections.defaultdict(list)
        keys = {(it.path, it.body["show"], it.body["hold"], it.body["version"]): it.key for it in s.judge.calls}
        charged = {(body["show"], body["hold"]) for path, _, body in calls if path == "/charges"}
        for show, (holds, _) in ledgers.items():
            check(len(holds) == len(shows.get(show, ())), lambda: f"{show} has {len(holds)} holds")
            for hold, was in zip(holds, shows.get(show, ())):
                if was["state"] == "HELD":
                    s.judge.notes["open holds restored"] += 1
                    goes_on = hold["state"] in ("paid", "expired") and (show, hold["hold"]) in charged
                    check(goes_on and hold["buyer"] == was["buyer"], lambda: f"{show}: {was} became {hold}")
                else:
                    check(essence(hold) == essence(was), lambda: f"{show}: {was} became {hold}")
                if hold["paidAt"]:
                    due[was.get("account"), show].append((hold["paidAt"], hold["hold"]))
        for (account, tickets), show in itertools.product(accounts.items(), ledgers):
            got = [(it["paidAt"], it["hold"]) for it in tickets if it["show"] == show]
            check(got == sorted(due[account, show]), lambda: f"{account} has other tickets of {show} than were paid")
        versions = {show: max(map(version_of, holds)) for show, holds in shows.items()}
        old_keys = set(keys.values())
        for path, key, body in calls:
            if body["version"] <= versions[body["show"]]:
                old = keys.get((path, body["show"], body["hold"], body["version"]))
                check(key == old, lambda: f"{path} {body} had the key {old}, and now {key}")
            else:
                check(key not in old_keys, lambda: f"the new {path} {body} has the old key {key}")
        for op, first, again in repeats:
            check(first == again, lambda: f"a repeat got {again}: {op}")
