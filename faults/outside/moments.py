"""For promise-check.py --backup: follows the continuous backup during the faults, and afterwards reads and restores its moments."""
import base64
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
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

now = time.time
ROUNDING = 0.002  # A moment is a whole millisecond.
SKEW = 1  # The manual lets a minority of wrong clocks move a moment by so much.
STALE = 1  # And it lets the gauge be so late.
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
    "X5": "the backup's lag is no less than what a restore would lose",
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


def time_in(text):
    found = re.search(r"\d{4}-[\d-]+T[\d:.]+Z", text)
    return datetime.fromisoformat(found[0]).timestamp() if found else 0


def slack_at(moment, clocks):
    """However wrong one clock is, it moves a moment by no more than this."""
    errors = clocks.errors({it.node for it in clocks.steps}, moment - 3, moment + 3) if clocks.steps else [0]
    return min(SKEW, max(map(abs, errors))) + ROUNDING


def maps_in(lines, name):
    """Returns each object's values in that map, in the order of their keys."""
    maps = collections.defaultdict(dict)
    for row in lines:
        if row.get("map") == name:
            maps[row["id"]][row["key"]] = row["value"]
    return {thing: [rows[key] for key in sorted(rows)] for thing, rows in maps.items()}


def whole_lines(text):
    return [json.loads(line) for line in text.split("\n")[:-1]]


def is_of_another_cluster(cursor, backup):
    """A cursor's last word is deflated, and names its cluster."""
    return any(
        os.path.basename(backup).encode() not in zlib.decompress(base64.urlsafe_b64decode(word + "=="))
        for word in re.findall(r"[\w-]+", cursor)[-1:]
    )


def read_life(path):
    """Returns one run's lines, whether it was given --afresh, and whether it got beyond any state that it began with."""
    with open(path + ".out") as out, open(path + ".err") as err:
        given, *said = err
        return whole_lines(out.read()), "--afresh" in given.split(), any("Following from" in it for it in said)


def restarts_in(path):
    with open(path) as err:
        return [line for line in err if "Beginning again" in line]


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
        command = [f"{s.tools}/psql", "-XAt", "-h127.0.0.1", f"-p{DATABASE_PORT}", "-Upostgres", "-c", query]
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
        s.samples, s.exits, s.lags, s.database, s.threads, s.followed = [], [], [], None, [], {}
        os.makedirs(s.place, exist_ok=True)

    def begin(s, cluster):
        s.database = Database()
        s.threads = [threading.Thread(target=job, daemon=True) for job in (s.follow, lambda: s.compare_lags(cluster))]
        for thread in s.threads:
            thread.start()

    def backup_at(s, moment):
        """Each rebuild of the coordinator begins a folder."""
        markers = sorted((os.path.getmtime(it), it) for it in glob.glob(s.place + "/*/continuous-backup"))
        return os.path.dirname(max(markers[:1] + [it for it in markers if it[0] <= moment])[1])

    def source_for(s, reader, backup):
        """As the manual says, a reader whose cursor is another cluster's is given --afresh."""
        if reader == "tables":
            cursor = "".join(s.database.ask("select to_json(cursor) from holdfast.cursors"))
        else:
            cursor = "".join(open(it).read() for it in glob.glob(s.folder + "/cursor"))
        if backup == s.backup_at(0):
            return ["--backup", s.place]
        return ["--backup", backup, *["--afresh"] * is_of_another_cluster(cursor, backup)]

    def start_reader(s, name, words):
        with open(f"{s.folder}/{name}.out", "w") as out, open(f"{s.folder}/{name}.err", "w") as err:
            print(*words, file=err, flush=True)
            return subprocess.Popen([s.server, "changes", "show", *words], stdout=out, stderr=err)

    def restart(s, reader):
        backup = s.backup_at(now())
        if old := s.readers.get(reader):
            if old.poll() is not None and s.followed[reader] == backup:
                s.exits.append((reader, now(), old.returncode))
            old.kill()
            old.wait()
        url = f"jdbc:postgresql://127.0.0.1:{DATABASE_PORT}/postgres?user=postgres"
        flags = ["--to", url] if reader == "tables" else ["--cursor", s.folder + "/cursor"]
        s.followed[reader] = backup
        words = [*s.source_for(reader, backup), "--follow", *flags]
        s.readers[reader] = s.start_reader(f"{reader}.{next(s.lives):03}", words)

    def follow(s):
        """Samples the tables, and now and then kills a reader or the database."""
        s.restart("lines")
        s.restart("tables")
        while not s.over.wait(2):
            s.samples += s.database.ask(SAMPLE)
            for reader in [it for it, backup in s.followed.items() if backup != s.backup_at(now())]:
                s.restart(reader)
            if (roll := s.dice.random()) < 0.08:
                s.restart("lines" if roll < 0.04 else "tables")
            elif roll < 0.1:
                s.database.crash()
                s.database.start()

    def compare_lags(s, cluster):
        """Asks the nodes that are ready, and then for the newest moment, which can only have got newer."""

        def lag_of(node):
            if cluster.ask(node, "GET", "/health/ready", admin=True, timeout=0.5)[0] == 200:
                status, text = cluster.ask(node, "GET", "/metrics", admin=True, timeout=0.5)
                if status == 200:
                    return float(re.search(rb"^holdfast_backup_lag_seconds\S* (\S+)", text, re.M)[1])

        rested = 0
        while not s.over.wait(1):
            asked, lags = now(), [lag for lag in map(lag_of, cluster.nodes) if lag is not None]
            if lags and now() > rested:
                command = [s.server, "export", "account", "--backup", s.backup_at(asked)]
                said = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True).stderr
                s.lags.append((asked, max(lags), said[-500:]))
                rested = now() + 5

    def stop(s):
        s.over.set()
        while s.threads:
            s.threads.pop().join()

    def catch_up(s, ended):
        """Gives both readers a minute to reach the end of the sale."""
        s.stop()
        while now() < ended + 60 and not any(moment > ended for moment, _ in s.database.ask(SAMPLE)):
            time.sleep(1)
        return dict(samples=s.samples, exits=s.exits, lags=s.lags, tables=maps_in(s.database.ask(ROWS), "holds"))

    def close(s):
        s.stop()
        while s.readers:
            (process := s.readers.popitem()[1]).kill()
            process.wait()
        if database := s.database:
            s.database = None
            database.crash()
            shutil.rmtree(database.folder)

    def export(s, kind, name, moment):
        command = [s.server, "export", kind, "--backup", s.backup_at(moment), "--at", instant(moment)]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.stderr[-500:] if done.returncode else maps_in(whole_lines(done.stdout), name)

    def read(s, moment):
        return moment, s.export("show", "holds", moment), s.export("account", "tickets", moment)

    def look_back(s, run, restored_type, read_ledgers):
        """With the cluster gone, reads moments from around its faults and its end, and restores one of the former."""
        last = [*s.source_for("lines", s.backup_at(now())), "--cursor", s.folder + "/cursor"]
        s.start_reader("lines.last", last).wait()
        edges = [edge for fault in run["faults"] for edge in (fault.applied, fault.healing)]
        times = [edge + s.dice.uniform(-0.3, 1) for edge in s.dice.sample(edges, min(7, len(edges)))] + [run["ended"]]
        crashes = [fault for fault in run["faults"] if fault.kind in ("kill all", "amnesia", "leap")]
        for fault in s.dice.sample(crashes, min(3, len(crashes))):
            times += [fault.began - 0.1, fault.healed + s.dice.uniform(1, 10)]
        with ThreadPoolExecutor(3) as pool:
            moments = list(pool.map(s.read, (round(min(it, run["ended"]), 3) for it in times)))
        usable = [moment for moment, *parts in moments if not any(isinstance(it, str) for it in parts)]
        slack = usable and slack_at(usable[0], run["clocks"])
        return dict(
            moments=moments,
            restored=usable and s.restore(usable[0], usable[0] - slack, run["ops"], restored_type, read_ledgers),
            stream=[read_life(it.removesuffix(".out")) for it in sorted(glob.glob(s.folder + "/lines.*.out"))],
            reloads=[line for it in glob.glob(s.folder + "/tables.*.err") for line in restarts_in(it)],
        )

    def restore(s, moment, saved_by, ops, restored_type, read_ledgers):
        provider = StandInServer(("127.0.0.1", STAND_IN_PORT), StandIn)
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        folder = s.folder + "/cluster/restored"
        flags = f"--nodes 3 --shards 30 --heap 768m --base-port {RESTORED_PORT} --node-option=--rehearsal=0s".split()
        flags += ["--dir", folder, "--restore", s.backup_at(moment), "--at", instant(moment)]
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
            kept = [(op, it) for op, it in answered if it.status in (200, 201, 409) and it.ended < saved_by]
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
        s.check("P197", not s.reloads, 0, lambda: f"the reader of tables said {s.reloads}")
        for asked, lag, said in s.lags:
            if not s.is_rebuilding(asked):
                lost = asked - time_in(said.rpartition("can be restored is")[2])
                s.judge.notes["lags of over 3 s compared"] += lost > 3
                honest = lag + STALE + s.slack(asked) >= lost
                s.check("X5", honest, asked, lambda: f"at {instant(asked)} the lag was {lag} s, and then: {said}")
        for reader, moment, status in s.exits:
            s.check("P200", False, moment, lambda: f"the reader of {reader} ended by itself, with {status}")
        if isinstance(s.restored, tuple):
            s.restore(*s.restored)
        else:
            s.check("P199", False, 0, lambda: f"nothing was restored: {s.restored}")

    def slack(s, moment):
        return slack_at(moment, s.judge.clocks)

    def is_rebuilding(s, moment):
        """One cluster's backup ends as the runbook has its nodes killed, and the next begins with new bases."""
        return any(
            fault.healing - 2 < moment < min(end for _, end in s.judge.recoveries if end > fault.healed) + 5
            for fault in s.judge.faults
            if fault.kind == "rebuild"
        )

    def dating(s, promise, show, moment, version):
        slack = s.slack(moment)
        least = s.judge.seen[show].by(moment - slack)
        later = (
            body["version"]
            for op, _, body in s.judge.answers[show]
            if "version" in body and op.tries[0].began > moment + slack
        )
        most = min(later, default=version)
        s.check(
            promise,
            least <= version <= most,
            moment,
            lambda: f"{show} at {instant(moment)} has version {version}, and not {least} to {most}",
        )

    def moment(s, moment, shows, accounts):
        if refusal := next((it for it in (shows, accounts) if isinstance(it, str)), None):
            s.judge.notes["moments between two clusters"] += s.is_rebuilding(moment)
            return s.check("P197", s.is_rebuilding(moment), moment, lambda: f"{instant(moment)}: {refusal}")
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
        due_by = moment - s.slack(moment)
        for op, attempt, body in s.judge.answers[None]:
            if attempt.ended < due_by:
                enough = len(accounts.get(op.about, ())) >= len(body["tickets"])
                s.check("P194", enough, moment, lambda: f"{instant(moment)} lacks tickets of {op}")

    def same_as_ledgers(s, promise, shows):
        for show, holds in s.ledgers.items():
            for got, due in itertools.zip_longest(map(essence, shows.get(show, ())), map(essence, holds)):
                s.check(promise, got == due, s.judge.ended, lambda: f"at the end, {show} has {got} for {due}")

    def lines(s):
        """A reader that was killed may repeat its last lines, so order is judged within each of its lives."""
        holds, rows = {(show, it["heldAt"]): it for show in s.ledgers for it in s.ledgers[show]}, []
        is_within_state, rebuilds = False, sum(fault.kind == "rebuild" for fault in s.judge.faults)
        for number, (life, is_afresh, has_followed) in enumerate(s.stream):
            latest, causes = {}, ["--afresh"] * (rebuilds > 0) if is_afresh else ["within its state"] * is_within_state
            is_within_state = (is_within_state or is_afresh or number == 0) and not has_followed
            rebuilds -= is_afresh and bool(life)
            if is_afresh and life:
                s.check("P200", "restart" in life[0], 0, lambda: f"with --afresh, the stream began with {life[0]}")
            for row in life:
                if "restart" in row:
                    asked = row is life[0] and any(it in row["restart"] for it in causes)
                    s.check("P197", asked, time_in(row["restart"]), lambda: f"the stream has {row}")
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
