#!/usr/bin/env python3
"""Follows the runbook's procedures by their words, on a cluster with TLS, a sale's data, a deployed jar and a continuous backup.

    unshare -n sh -c 'ip link set lo up; faults/outside/runbook.py [PROCEDURE...]'

Each procedure begins and ends with three well nodes. After each, the cluster must have every hold and key, and the deployed jar,
and its backup's newest moment must have its state. It prints all that the commands say, and exits with 0 only if all is so.
"""
import argparse
import contextlib
import json
import re
import shutil
import signal
import sys
import tempfile
import time
import traceback
import zipfile
from pathlib import Path
from typing import Any

from machines import JAR, MEMBERS, Machines, address_of
from small_sale import PROVIDER_PORT, SHOWS, Provider, ask, holds, is_settled, open_provider, sell, until

NODES = ["n1", "n2", "n3"]
FOR_GOOD = "--switched-off-for-good"


class Operator(Machines):
    def set_up(self) -> None:
        self.answers: list[Any] = []
        self.jar = Path(shutil.copy(self.checkout / JAR, self.folder / "deployed.jar"))
        with zipfile.ZipFile(self.jar, "a") as file:
            file.writestr("version.txt", "deployed")
        self.start_all(*MEMBERS)
        self.must("init", "--coordinator", self.coordinator, "--nodes", 3, "--shards", 12)
        self.start_all(*NODES)
        self.await_status(0)
        for number in range(SHOWS):
            ask("PUT", f"/shows/s{number}", {"seats": 60_000, "holdMillis": 3_600_000})
        if self.can_deploy():
            self.must("deploy", self.jar)
        self.sell()
        if self.checkout != Path.cwd():
            self.upgrade()

    def upgrade(self) -> None:
        """In turn. Half way, a node of each build gets a new disk, and so needs the jar from a peer."""
        old, could_deploy = self.checkout, self.can_deploy()
        self.checkout = Path.cwd()
        if could_deploy:
            self.must("check-app", self.jar, f"--payments=http://127.0.0.1:{PROVIDER_PORT}")
        for node, checkout, is_emptied in ("n1", Path.cwd(), True), ("n2", Path.cwd(), False), ("n3", old, True):
            self.checkout = checkout
            self.stop(node, how=signal.SIGTERM)
            self.empty(*[node] * is_emptied)
            self.start(node)
            self.checkout = Path.cwd()
            self.await_status(0, 5)
            self.sell()
        self.must("backup", self.folder / "mixed")
        self.restart_in_turn("n3", *MEMBERS)
        self.must("finish-upgrade")
        if not could_deploy:
            self.must("deploy", self.jar)
        until("the backup begins", lambda: any(self.place.glob("*/continuous-backup")))
        self.verify()
        print("=== the upgrade held", flush=True)

    def sell(self) -> None:
        self.answers += sell(range(len(self.answers), len(self.answers) + 30))
        until("the sale settles", is_settled)

    def backup(self) -> Path:
        """The folder of the cluster that began last."""
        return max(self.place.glob("*/continuous-backup"), key=lambda it: it.stat().st_mtime).parent

    def rows(self, *source: object) -> list[str]:
        return sorted(it for it in self.run("export", "show", *source, is_quiet=True)[1].splitlines() if it.startswith("{"))

    def verify(self) -> None:
        status = self.await_status(0)
        assert status.count(self.jar.name) >= 1 and "app.jar" not in status, "all nodes have the deployed jar"
        assert sell(range(len(self.answers))) == self.answers, "each key gives its first answer"
        self.sell()
        assert len(holds()) == sum(status == 201 for each in self.answers for status, _ in each), "no hold is lost or made twice"
        live = self.rows()
        until("the backup has the state", lambda: self.rows("--backup", self.backup()) == live)

    def await_up(self, *names: str) -> None:
        until("they are up", lambda: {*names} <= {*re.findall(r"(?m)^(n\d) +default +up +active", self.run("status", is_quiet=True)[1])})

    def refused(self, words: str, *command: object) -> str:
        code, said = self.run(*command)
        assert code != 0 and words in said, f"it is refused with: {words}"
        return said

    def declare_lost(self, name: str) -> None:
        """For a few seconds it is refused, and says to try again."""
        until(name + " is declared lost", lambda: self.run("declare-lost", name, FOR_GOOD)[0] == 0)

    def empty_the_coordinator(self) -> None:
        self.stop(*MEMBERS)
        self.empty(*MEMBERS)
        self.start_all(*MEMBERS)

    def rebuild(self, *flags: str) -> tuple[str, ...]:
        return "rebuild-coordinator", "--coordinator", self.coordinator, *flags

    def routine(self) -> None:
        """Replaces a disk, adds a node, removes another, and uses its name again."""
        self.stop("n2")
        self.await_status(3, words="no other node is free")
        self.empty("n2")
        self.start("n2")
        self.await_status(0)
        self.start("n4")
        self.await_up("n4")
        for leaves, joins in ("n1", "n1"), ("n4", ""):
            self.must("drain", leaves)
            self.stop(leaves, how=signal.SIGTERM)
            self.declare_lost(leaves)
            self.empty(leaves)
            if joins:
                self.start(joins)
                self.await_up(joins)

    def orders(self) -> None:
        """Suspends an object, and retries and ends a call."""
        self.must("suspend", "show/s0")
        assert "show/s0" in self.run("parked")[1]
        self.await_status(5)
        self.must("resume", "show/s0")
        self.must("expect", "show/s0", "--writes", 40000, "--minutes", 1)
        Provider.is_open = False
        ask("PUT", "/shows/doubt", {"seats": 2, "holdMillis": 3_600_000})
        ask("POST", "/shows/doubt/holds", {"buyer": "waits", "seats": [0]})
        until("the call is listed", lambda: "show/doubt" in self.run("calls", is_quiet=True)[1])
        self.run("calls")
        listed = self.run("calls", "--json")[1]
        assert "idempotencyKey" in listed
        call = json.loads(listed)["calls"][0]["id"]
        self.must("inspect", "show/doubt", "--state")
        self.must("calls", "--retry", "show/doubt", "--call", call)
        self.must("calls", "--end", "show/doubt", "--call", call)
        Provider.is_open = True

    def power_cut(self) -> None:
        """A member and a node do not return from it."""
        self.stop(*MEMBERS, *NODES)
        self.reboot(*MEMBERS, *NODES)
        for member in MEMBERS[:2]:
            self.start(member, "--presume-lost=3")
        self.start_all("n1", "n2")
        self.await_status(4)
        self.declare_lost("n3")
        self.await_status(3)
        self.sell()
        self.empty("zk3")
        self.start_all("zk3", "n7")
        self.take_back("n3", "n7")

    def take_back(self, name: str, stand_in: str) -> None:
        """A barred name is free once its replicas are elsewhere."""
        self.await_status(0)
        self.stop(stand_in)
        self.empty(name, stand_in)
        self.start(name)
        self.declare_lost(stand_in)

    def plain_rebuild(self) -> None:
        """One node is late, and has a new disk. The stream is moved to the new folder."""
        stream = "changes", "show", "--cursor", self.folder / "cursor", "--backup"
        assert self.run(*stream, self.backup(), "--afresh", is_quiet=True)[0] == 0
        earlier = self.backup()
        self.empty_the_coordinator()
        self.must("backup", self.folder / "before-the-rebuild")
        self.stop(*NODES, how=signal.SIGTERM)
        self.start_all("n1", "n2")
        self.refused("there is no report from [n3]", *self.rebuild())
        self.empty("n3")
        self.start("n3")
        self.must(*self.rebuild())
        self.refused("already holds cluster", *self.rebuild())
        self.settle_rebuild()
        until("a new backup begins", lambda: self.backup() != earlier)
        self.await_status(0)
        self.refused(self.backup().name, *stream, self.place)
        self.run(*stream, earlier)  # It may first have more to give.
        self.refused(self.backup().name, *stream, earlier)
        assert '"restart"' in self.run(*stream, self.backup(), "--afresh", is_quiet=True)[1]

    def settle_rebuild(self) -> None:
        if "rebuilt without their copy" in self.await_status(0, 4):
            self.must("accept-loss", "--confirmed-writes-may-be-lost")

    def init_by_mistake(self) -> None:
        self.empty_the_coordinator()
        self.must("init", "--coordinator", self.coordinator, "--nodes", 3, "--shards", 12)
        self.stop(*NODES, how=signal.SIGTERM)
        self.start_all(*NODES)
        self.refused("already holds cluster", *self.rebuild())
        time.sleep(10)
        self.empty_the_coordinator()
        self.stop(*NODES, how=signal.SIGTERM)
        self.start_all(*NODES)
        self.must(*self.rebuild())

    def missing_volumes(self) -> None:
        """Two nodes take part in a rebuild without their volumes, which are then found."""
        self.empty_the_coordinator()
        self.stop(*NODES, how=signal.SIGTERM)
        for node in NODES[1:]:
            (self.folder / node).rename(self.folder / f"{node}.volume")
        self.start_all(*NODES)
        self.must(*self.rebuild())
        self.await_status(4, words="majority")
        time.sleep(10)
        self.stop(*NODES, how=signal.SIGTERM)
        self.empty_the_coordinator()
        for node in NODES[1:]:
            self.empty(node)
            (self.folder / f"{node}.volume").rename(self.folder / node)
        self.start_all(*NODES)
        if "--found" in self.run(*self.rebuild())[1]:
            self.must(*self.rebuild("--found=n2,n3"))

    def accepted_loss(self) -> None:
        """The last copy is whole, so nothing is really lost."""
        time.sleep(2)
        self.stop("n2", "n3")
        self.await_status(4)
        self.run("accept-loss")
        self.start_all("n5", "n6")
        self.await_up("n5", "n6")
        self.must("accept-loss", "n2", "n3", FOR_GOOD, "--confirmed-writes-may-be-lost")
        self.await_status(0)
        self.must("inspect", "show/s0")
        self.take_back("n2", "n5")
        self.take_back("n3", "n6")

    def move_the_backup(self) -> None:
        moment, state = time.strftime("%FT%TZ", time.gmtime(time.time() + 1)), self.rows()
        name = self.backup().name
        time.sleep(8)
        self.place = Path(shutil.copytree(self.place, self.place.with_name(self.place.name + "-moved")))
        for node in NODES:
            self.sell()
            self.restart_in_turn(node)
        assert self.rows("--backup", self.place / name, "--at", moment) == state, "the copied moments are kept"

    def new_volume(self) -> None:
        """The backup's folder is replaced by an empty one."""
        name = self.backup().name
        self.place.rename(self.folder / "old-volume")
        self.place.mkdir()
        self.await_status(5, words=f"{self.place}/{name}")
        (self.place / name).mkdir()
        until("a backup begins", (self.place / name / "continuous-backup").exists)

    def marker_by_hand(self) -> None:
        self.stop(*NODES, how=signal.SIGTERM)
        folder = self.backup()
        state = self.rows("--backup", folder)
        (folder / "continuous-backup").unlink()
        self.refused("continuous-backup", "export", "show", "--backup", folder)
        newest = max((it for it in (folder / "log").rglob("*") if it.is_file()), key=lambda it: it.stat().st_mtime)
        print("The newest name in log/ is", newest.relative_to(folder / "log"))
        digits = re.findall(r"[0-9a-f]{16}$", newest.relative_to(folder / "log").parts[0])[0]
        (folder / "continuous-backup").write_text(f"layout 1\ncluster {folder.name}\nshards 12\nid {digits}\n")
        assert state and self.rows("--backup", folder) == state
        self.start_all(*NODES)

    def new_authority(self) -> None:
        """Three rounds of restarts shut out a stolen key."""
        everybody = MEMBERS + [f"n{it}" for it in range(1, 10)]
        self.must("certs", "--dir", self.folder / "new", *map(address_of, everybody))
        old, new = ((it / address_of("n1") / "ca.pem").read_text() for it in (self.folder / "certs", self.folder / "new"))
        for authorities, files in (old + new, ""), (old + new, "identity.pem admin.token"), (new, ""):
            for name in everybody:
                (self.tls(name) / "ca.pem").write_text(authorities)
                for file in files.split():
                    shutil.copy(self.folder / "new" / address_of(name) / file, self.tls(name))
            self.restart_in_turn(*MEMBERS, *NODES)
            self.sell()

    def restore(self) -> None:
        """The site is lost, and its continuous backup goes into twice as many shards."""
        earlier = self.backup()
        self.stop(*NODES)
        self.empty(*NODES)
        self.coordinator += "/restored"
        self.must("init", "--coordinator", self.coordinator, "--nodes", 3, "--shards", 24, "--restore", earlier)
        self.app = self.jar
        self.start_all(*NODES)
        self.await_up(*NODES)
        self.must("restore", earlier)
        until("a new backup begins", lambda: self.backup() != earlier)


PROCEDURES = {
    it.__name__: it
    for it in (
        Operator.routine,
        Operator.orders,
        Operator.power_cut,
        Operator.plain_rebuild,
        Operator.init_by_mistake,
        Operator.missing_volumes,
        Operator.accepted_loss,
        Operator.move_the_backup,
        Operator.new_volume,
        Operator.marker_by_hand,
        Operator.new_authority,
        Operator.restore,
    )
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("procedures", nargs="*", help=f"by default all of {', '.join(PROCEDURES)}")
    parser.add_argument("--earlier", type=Path, default=Path.cwd(), help="a built checkout, from which the cluster is first upgraded")
    options = parser.parse_args()
    names, failed = options.procedures or list(PROCEDURES), []
    Provider.is_open = True
    open_provider()
    while names:
        folder = Path(tempfile.mkdtemp(prefix="runbook-"))
        with contextlib.closing(Operator(folder, options.earlier.resolve())) as operator:
            operator.set_up()
            try:
                while names:
                    name, began = names.pop(0), time.monotonic()
                    PROCEDURES[name](operator)
                    operator.verify()
                    print(f"=== {name} held, in {time.monotonic() - began:.0f} s", flush=True)
            except Exception:
                print(f"=== {name} FAILED. See {folder}", traceback.format_exc(), sep="\n", flush=True)
                failed.append(name)
                continue
        shutil.rmtree(folder)
    sys.exit(f"Failed: {failed}" if failed else 0)


if __name__ == "__main__":
    main()
