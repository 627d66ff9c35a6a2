#!/usr/bin/env python3
"""Upgrades a running cluster of an earlier build, which has a deployed jar, by restarts in turn under a small sale.

    unshare -n sh -c 'ip link set lo up; faults/outside/upgrade-in-turn.py ../earlier-checkout'

One node goes there and back first. Then all follow, the upgrade is finished, this checkout's jar is deployed, rolled back and
deployed again, and all nodes are killed. Charges, refunds and timers are open throughout. Every node must keep the deployed jar,
every key its answer, and every hold must end as its provider decided, even after its time.
The cluster has a continuous backup, which the earlier build's readers follow until all nodes are new. The stream and the tables must
end with the cluster's state, and the backup's moments must be true. It exits with 0 only if all that is so.
"""
import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from old_backup import OldBackup
from small_sale import SHOWS, Provider, ask, buy, cluster, doors, holds, is_settled, open_provider, sell, until

JAR = "examples/larkfield/target/holdfast-larkfield.jar"
HOLD_SECONDS, BUYERS, MOMENTS = 60, 8, 24
FAULTS = "kill", "pause", "empty disk", "kill all", "place away"
ENDS = {"pays": {"paid"}, "poor": {"declined"}, "fickle": {"released"}, "waits": {"paid", "expired"}}


class Site:
    """The processes that the earlier build's launcher has started."""

    def __init__(self, old: Path, file: Path, backup: OldBackup, dice: random.Random | None) -> None:
        listed = json.loads(file.read_text())
        self.old, self.nodes, self.coordinators = old, listed["nodes"], listed["coordinators"]
        self.backup, self.dice = backup, dice
        self.started: list[subprocess.Popen[bytes]] = []
        self.events: list[float] = []

    def note(self, *words: object) -> None:
        self.events.append(time.time())
        print(time.strftime("%T", time.gmtime()), *words, flush=True)

    def run(self, checkout: Path, *words: object) -> subprocess.CompletedProcess[str]:
        admin = ",".join(node["admin"].split("//")[1] for node in self.nodes)
        return subprocess.run([str(it) for it in (checkout / "holdfast", *words, "--admin", admin)], capture_output=True, text=True)

    def order(self, checkout: Path, *words: object) -> None:
        done = self.run(checkout, *words)
        assert done.returncode == 0, (words, done.stdout, done.stderr)
        self.note(*words)

    def stop(self, member: Any, how: signal.Signals) -> None:
        def is_gone() -> bool:
            try:
                return Path(f"/proc/{member['pid']}/stat").read_text().rsplit(")", 1)[1].split()[0] == "Z"
            except OSError:
                return True

        os.kill(member["pid"], how)
        self.note(member["name"], how.name)
        until(member["name"] + " stops", is_gone)
        time.sleep(1)

    def start(self, member: Any, checkout: Path) -> None:
        command = [word.replace(f"{self.old}/", f"{checkout}/") for word in member["command"]]
        assert any(word.startswith(f"{checkout}/") for word in command), command
        with open(member["log"], "ab") as log:
            self.started.append(subprocess.Popen(command, stdout=log, stderr=log))
        member["pid"], member["checkout"] = self.started[-1].pid, checkout

    def restart(self, member: Any, checkout: Path, jar: Path) -> None:
        self.stop(member, signal.SIGTERM)
        self.start(member, checkout)
        self.expect(jar)
        self.note(member["name"], "runs", checkout)
        time.sleep(2)
        if member in self.nodes:
            self.hurt(jar)

    def hurt(self, jar: Path) -> None:
        """Each node comes back on the build that it had."""
        if not self.dice:
            return
        kind, node, away = self.dice.choice(FAULTS), self.dice.choice(self.nodes), self.backup.place.with_name("away")
        down = {"kill": [node], "empty disk": [node], "kill all": self.nodes}.get(kind, [])
        self.note("fault:", kind, node["name"])
        for each in down:
            self.stop(each, signal.SIGKILL)
        if kind == "pause":
            os.kill(node["pid"], signal.SIGSTOP)
        elif kind == "empty disk":
            shutil.rmtree(node["data"])
        elif kind == "place away":
            self.backup.place.rename(away)
        time.sleep(self.dice.choice([1, 4, 8]))
        if kind == "pause":
            os.kill(node["pid"], signal.SIGCONT)
        elif kind == "place away":
            away.rename(self.backup.place)
        for each in down:
            self.start(each, each.get("checkout", self.old))
        self.expect(jar)

    def jars(self) -> list[str]:
        try:
            for node in self.nodes:
                urllib.request.urlopen(node["admin"] + "/health/ready", timeout=5).close()
            with urllib.request.urlopen(self.nodes[0]["admin"] + "/deployment", timeout=5) as answer:
                return [node["runs"]["name"] for node in json.load(answer)["nodes"]]
        except OSError:
            return []

    def expect(self, jar: Path) -> None:
        until("all nodes report", lambda: len(self.jars()) == len(self.nodes))
        until("all shards are whole", lambda: self.run(Path.cwd(), "status").returncode in (0, 5))
        assert set(self.jars()) == {jar.name}, self.jars()

    def close(self) -> None:
        for process in self.started:
            process.kill()
            process.wait()


@contextlib.contextmanager
def buyers(answers: dict[int, Any]) -> Iterator[None]:
    numbers, is_over = itertools.count(), threading.Event()

    def buy_on() -> None:
        while not is_over.wait(0.1):
            number = next(numbers)
            answers[number] = buy(number, 2)

    with ThreadPoolExecutor(BUYERS) as pool:
        crowd = [pool.submit(buy_on) for _ in range(BUYERS)]
        try:
            yield
        finally:
            is_over.set()
        for each in crowd:
            each.result()


def copy_of(jar: Path, copy: Path) -> Path:
    """It has the same classes, and another digest."""
    with zipfile.ZipFile(shutil.copy(jar, copy), "a") as file:
        file.writestr("version.txt", copy.name)
    return copy


def upgrade(site: Site, new: Path, folder: Path, all_go_back: bool) -> float:
    """Returns the time from which the backup may have no gap."""
    deployed, latest = copy_of(site.old / JAR, folder / "deployed.jar"), copy_of(new / JAR, folder / "latest.jar")
    site.order(site.old, "deploy", deployed)
    for checkout in new, site.old:
        for member in site.nodes if all_go_back else site.nodes[:1]:
            site.restart(member, checkout, deployed)
    for member in site.nodes + site.coordinators:
        site.restart(member, new, deployed)
    site.backup.read_with(new)
    site.order(new, "finish-upgrade")
    site.hurt(deployed)
    time.sleep(5)
    whole_from = time.time()
    site.order(new, "deploy", latest)
    site.expect(latest)
    site.order(new, "deploy", "--rollback")
    site.expect(deployed)
    print("rolled back to the jar that the earlier build had deployed", flush=True)
    site.order(new, "deploy", latest)
    for node in site.nodes:
        site.stop(node, signal.SIGKILL)
    for node in site.nodes:
        site.start(node, new)
    site.expect(latest)
    time.sleep(5)
    return whole_from


def verify(answers: dict[int, Any]) -> None:
    Provider.is_open, due = True, time.monotonic() + HOLD_SECONDS + 2
    until("open calls are answered, and each paid hold has one ticket", is_settled)
    ledger = holds()
    granted = {(f"s{number % SHOWS}", it["hold"]): it for number, each in answers.items() for status, it in each if status == 201}
    assert ledger.keys() == granted.keys(), f"{len(granted)} holds were granted, and the shows have {len(ledger)}"
    assert all(ledger[name]["seats"] == it["seats"] and ledger[name]["heldAt"] == it["version"] for name, it in granted.items())
    wrong = [it for it in ledger.values() if it["state"] not in ENDS[it["buyer"]]]
    assert not wrong, f"{len(wrong)} holds did not end as their provider decided: {wrong[:3]}"
    calls = {("/charges", *name) for name in ledger} | {("/refunds", *name) for name, it in ledger.items() if it["state"] in ("expired", "released")}
    until("each charge and refund is answered", lambda: calls <= Provider.answered)
    assert Provider.keys.keys() == calls and all(len(keys) == 1 for keys in Provider.keys.values()), "each call has a cause, and one key"
    assert sell(range(len(answers))) == [answers[number] for number in range(len(answers))], "each key gives its first answer"
    time.sleep(max(0, due - time.monotonic()))
    assert holds() == ledger and is_settled(), "neither repeats nor cancelled timers change anything"
    print(f"{len(ledger)} holds, their keys, tickets and {len(calls)} calls are whole", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("earlier", type=Path, help="a built checkout that can deploy")
    parser.add_argument("--faults", type=int, metavar="SEED", help="a fault follows each node's restart, and finish-upgrade")
    parser.add_argument("--all-go-back", action="store_true", help="all nodes go there and back first")
    options = parser.parse_args()
    dice = None if options.faults is None else random.Random(options.faults)
    old, new, folder = options.earlier.resolve(), Path.cwd(), Path(tempfile.mkdtemp(prefix="upgrade-"))
    subprocess.run([new / "holdfast", "version"], check=True)
    print("After a failure, see", folder, flush=True)
    open_provider()
    with contextlib.ExitStack() as stack:
        backup = stack.enter_context(contextlib.closing(OldBackup(folder)))
        app = shutil.copy(old / JAR, folder / "app.jar")
        stack.enter_context(cluster(old, folder / "data", f"--app={app}", "--coordinators=3", f"--backup={backup.place}"))
        site = stack.enter_context(contextlib.closing(Site(old, folder / "data/cluster.json", backup, dice)))
        for number in range(SHOWS):
            ask("PUT", f"/shows/s{number}", {"seats": 60_000, "holdMillis": HOLD_SECONDS * 1000})
        doors[:] = [node["http"] for node in site.nodes]
        backup.read_with(old)
        answers: dict[int, Any] = {}
        with buyers(answers):
            whole_from = upgrade(site, new, folder, options.all_go_back)
        verify(answers)
        backup.verify_readers(new)
        times = [it + random.uniform(-0.5, 2) for it in random.sample(site.events, min(MOMENTS, len(site.events)))]
        backup.verify_moments(old, new, times, holds(), whole_from)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
