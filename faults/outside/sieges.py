#!/usr/bin/env python3
"""Storms, as in storms.py, that also cut power, exhaust disks and take the backup's place away, while an operator gives orders.

    /usr/bin/python3 faults/outside/sieges.py --seed 1 --backup --keep DIR        # from the root of a built checkout, as root

It also judges what the operator is shown by `inspect --state`, `export` and `backup`. Each node's disk is a tmpfs.
Exit: 0 if all held, 1 if a promise broke, 2 if it could not tell.
"""

import argparse
import gc
import importlib
import os
import pickle
import random
import shutil
import subprocess
import sys
import time
import zipfile
from pathlib import Path
from typing import Any, NamedTuple

import hardships
import power
import storms
from storms import FRAIL, rig

moments: Any = rig.moments
LANES = "inspect!,process,power,link,stall,member,provider,disk,place,suspend,order,copy,deploy,drain,wipe"
FEATURES_LANES = "process,power,link,stall,member,disk,deploy,drain,wipe,clock"
DISK_MEGABYTES = 4000
TITLES = {
    "P55": "a drain can be undone",
    "P96": "a backup has what was saved before it, and only saved writes",
    "P158": "an export shows one fresh moment of each show",
    "P159": "inspect shows every confirmed write, and none that is lost",
    "P162": "a suspended show answers nothing",
}


class Look(NamedTuple):
    """What the operator was shown of the holds after one version. Unless it is whole, more may follow."""

    promise: str
    began: float
    show: str
    after: int
    holds: list[dict[str, Any]]
    is_whole: bool


looks: list[Look] = []


def run(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True)


class Cluster(rig.Cluster):  # type: ignore[misc]
    """Each node has mounts of its own, so that one alone can lose the backup's place."""

    def __init__(self, folder: str, options: argparse.Namespace, application: list[str]) -> None:
        for number in range(1, options.nodes + 1):
            (disk := Path(folder, f"cluster/n{number}")).mkdir(parents=True)
            run("mount", "-t", "tmpfs", "-o", f"size={DISK_MEGABYTES}m,mode=700", "none", disk)
        super().__init__(folder, options, application)
        self.library = "power" in options.episodes and power.build(Path(folder))
        for name in self.all:
            power.forget(self.notes(name))

    def notes(self, name: str) -> Path:
        return Path(self.all[name]["data"] + ".notes")

    def start(self, *names: str) -> None:
        for name in names:
            env = hardships.environment(Path(self.folder), name, self.options.clocks and name in self.nodes)
            if self.library:
                env["LD_PRELOAD"] = f"{self.library} {env['LD_PRELOAD']}"
                env |= {"POWER_DATA": self.all[name]["data"], "POWER_NOTES": str(self.notes(name))}
            java, *rest = self.all[name]["command"]
            command = ["/usr/bin/unshare", "--mount", java, "-XX:TieredStopAtLevel=1", *rest]
            with open(f"{self.folder}/{name}.log", "a") as log:
                self.running[name] = subprocess.Popen(command, cwd="/", env=env, group=self.group[name], stdout=log, stderr=log)

    def leave_free(self, node: str, megabytes: int) -> None:
        disk = f"{self.folder}/cluster/{node}"
        run("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (megabytes << 20)}", disk)

    def close(self) -> None:
        super().close()
        for node in self.nodes:
            run("umount", "--lazy", f"{self.folder}/cluster/{node}")


class Sieges(storms.Storms):
    def keep_copy(self, name: str) -> None:
        if name == FRAIL and (name not in self.copied or self.dice.random() < 0.5):
            shutil.rmtree(old := f"{self.c.folder}/cluster/old", ignore_errors=True)
            run("cp", "-a", self.c.all[name]["data"], old)
            self.copied.add(name)

    def spoil(self, name: str, old: bool, reboot: bool) -> None:
        self.c.remove(name, "data", *["run"] * reboot)
        power.forget(self.c.notes(name))
        if old:
            self.c.leave_free(name, DISK_MEGABYTES)
            run("cp", "-a", f"{self.c.folder}/cluster/old", self.c.all[name]["data"])

    def admin(self) -> list[str]:
        return ["--admin", ",".join(f"127.0.0.1:{self.c.port(it) + 1}" for it in random.sample(self.others(), len(self.c.nodes)))]

    def order(self, method: str, path: str, body: bytes | None = None) -> tuple[int, Any]:
        status, said = self.c.ask(random.choice(self.others()), method, path, body, admin=True, timeout=30)
        return status, said

    def hurt_wipe(self, dice: random.Random) -> None:
        with self.holding(FRAIL):
            is_old = FRAIL in self.copied and dice.random() < 0.6

            def swap() -> None:
                self.spoil(FRAIL, is_old, dice.random() < 0.5) if FRAIL in self.copied else self.keep_copy(FRAIL)

            self.stop("old disk" if is_old else "empty disk" if FRAIL in self.copied else "kill", [FRAIL], 0, swap)
        time.sleep(dice.uniform(8, 14))

    def hurt_power(self, dice: random.Random) -> None:
        node = self.victim(dice)
        names = dice.choice([[node], [node], [node, dice.choice(self.others(node))], self.others(), list(self.c.all)])
        signs = [Path(self.c.folder, f"{name}.stalled") for name in names]

        def lose_unsynced() -> None:
            for name, sign in zip(names, signs):
                sign.unlink(missing_ok=True)
                power.cut(dice, Path(self.c.all[name]["data"]), self.c.notes(name))
                self.c.remove(name, "run")

        with self.holding(*names):
            if seconds := dice.choice([0, 0.15, 1]):
                self.strike("stalled disk", [], lambda: list(map(Path.touch, signs)), seconds, hardships.nothing, stalled=names)
            self.stop("power cut", names, 0, lose_unsynced)
        time.sleep(dice.uniform(5, 10) + 2 * len(names))

    def hurt_stall(self, dice: random.Random) -> None:
        with self.holding(node := self.victim(dice)):
            self.hardships.stall("stalled disk", [node], dice.choice([0.3, 1, 2, 6]))
        time.sleep(dice.uniform(2, 8))

    def hurt_disk(self, dice: random.Random) -> None:
        """Under 256 MB a disk is short, and under 64 MB exhausted. A node keeps the last 32 MB for staying up."""
        node = self.victim(dice)
        names = [node, *dice.sample(self.others(node), dice.choice([0, 0, 1, len(self.c.nodes) - 1]))]
        free = {name: dice.choice([28, 40, 55, 55, 150]) for name in names}
        self.strike(
            "full disk",
            [],
            lambda: [self.c.leave_free(*it) for it in free.items()],
            dice.choice([3, 8, 14]),
            lambda: [self.c.leave_free(it, DISK_MEGABYTES) for it in names],
            stalled=names,
            free=free,
        )
        time.sleep(dice.uniform(1, 5))

    def hurt_place(self, dice: random.Random) -> None:
        """An empty folder covers the backup's place for some nodes, until it is taken away or they restart."""
        names, place = dice.choice([[self.victim(dice)], self.others()]), f"{self.c.folder}/backup"
        mode = dice.choice(["ro", "rw"])

        def in_each(*words: str) -> None:
            for process in [self.c.running.get(it) for it in names]:
                if process and process.poll() is None:
                    subprocess.run(["nsenter", "--mount", "--target", str(process.pid), *words], stderr=subprocess.DEVNULL)

        def cover() -> None:
            with self.holding(*names):
                time.sleep(0.05)  # A process that has just started may not have its own mounts yet.
                in_each("mount", "-t", "tmpfs", "-o", mode, "none", place)

        if self.c.options.backup:
            self.strike("no place", [], cover, dice.choice([2, 7, 15]), lambda: in_each("umount", "--lazy", place), of=names, mode=mode)
        time.sleep(dice.uniform(2, 8))

    def hurt_suspend(self, dice: random.Random) -> None:
        show = dice.choice(["hot", "brief0", "brief1", "tiny2", "quiet1"])
        path, statuses = f"/objects/show/{show}/suspended", list[int]()

        def resume() -> None:
            if not rig.within(120, lambda: self.order("DELETE", path)[0] == 200):
                self.troubles.append(("P162", f"{show} could not be resumed"))

        self.strike("suspend", [], lambda: statuses.append(self.order("PUT", path)[0]), dice.choice([0.1, 1, 3, 6]), resume, show=show, got=statuses)
        time.sleep(dice.uniform(2, 8))

    def hurt_order(self, dice: random.Random) -> None:
        """Orders that must change no answer. A retry also resumes, so it goes to shows that are never suspended."""
        self.order("PUT", f"/objects/show/{dice.choice(rig.BUSY)}/expected/20000/minutes/1")
        self.order("POST", f"/parked/show/{dice.choice(['long', 'rush', 'unread0'])}/retry")
        time.sleep(dice.uniform(1, 4))

    def hurt_drain(self, dice: random.Random) -> None:
        path = f"/nodes/{(node := self.victim(dice))}/drain"

        def undo() -> None:
            if not rig.within(120, lambda: self.order("DELETE", path)[0] == 200):
                self.troubles.append(("P55", f"the drain of {node} could not be undone"))

        self.strike("drain", [], lambda: self.order("PUT", path), dice.choice([1, 5, 12]), undo, node=node)
        time.sleep(dice.uniform(2, 8))

    def hurt_deploy(self, dice: random.Random) -> None:
        """It may be refused, or go back."""
        command, jar = self.c.nodes[FRAIL]["command"], f"{self.c.folder}/cluster/{len(self.faults)}.jar"
        with zipfile.ZipFile(shutil.copy(command[command.index("--app") + 1], jar), "a") as archive:
            archive.writestr("release", jar)
        said, words = list[object](), ["deploy", dice.choice([jar, jar, "--rollback"]), *self.admin()]
        self.strike("deploy", [], hardships.nothing, lambda: said.append(self.c.command(*words)), hardships.nothing, said=said)
        time.sleep(dice.uniform(2, 8))

    def hurt_inspect(self, dice: random.Random) -> None:
        newest = dict.fromkeys(rig.SHOWS, 0)
        while time.time() < self.until:
            show, began = dice.choice(["hot", "brief0", "tiny2", "quiet0", "quiet1"]), time.time()
            after = max(0, newest[show] - 60)
            path = f"/objects/show/{show}/state?name=holds&limit=100&after={after}"
            status, said = self.c.ask(dice.choice(self.others()), "GET", path, admin=True, timeout=1.5)
            if status == 200:
                page = said["maps"].get("holds", {"entries": []})
                looks.append(Look("P159", began, show, after, [it["value"] for it in page["entries"]], not page.get("next")))
                newest[show] = max([newest[show], *(it["heldAt"] for it in looks[-1].holds)])
            time.sleep(0.02)

    def hurt_copy(self, dice: random.Random) -> None:
        began, folder = time.time(), f"{self.c.folder}/cluster/copy"
        promise, source = dice.choice([("P96", ["--backup", folder]), ("P158", [*self.admin(), *self.c.tls])])
        if promise == "P158" or not self.c.command("backup", folder, *self.admin()):
            done = subprocess.run([self.c.options.server, "export", "show", *source], capture_output=True, text=True)
            if done.returncode == 0:
                shows = moments.maps_in(moments.whole_lines(done.stdout), "holds")
                looks.extend(Look(promise, began, show, 0, shows.get(show, []), True) for show in rig.SHOWS)
            elif promise == "P96":
                self.troubles.append(("P96", f"a complete backup cannot be read: {done.stderr[-500:]}"))
        shutil.rmtree(folder, ignore_errors=True)
        time.sleep(dice.uniform(2, 8))

    def recover(self, after: str) -> bool:
        """An order that had no answer may have been carried out after the one that was to undo it."""
        for fault in self.faults:
            if fault.kind == "suspend" and fault.about["got"] != [200] and fault.healed > self.until - 40:
                self.order("DELETE", f"/objects/show/{fault.about['show']}/suspended")
        return super().recover(after)


class Judge(storms.Judge):
    def run(self) -> None:
        super().run()
        for look in self.looks:
            self.compare(look)
        del self.counts["P203"]  # A deploy that fails here is not repeated.
        self.counts["P55"] += sum(fault.kind == "drain" for fault in self.faults)
        for fault in self.faults:
            if fault.kind == "suspend" and fault.about["got"] == [200]:
                self.suspension(fault)

    def suspension(self, fault: Any) -> None:
        for op, attempt, _ in self.answers[fault.about["show"]]:
            if op.kind == "hold" and op.tries[0].began > fault.applied and attempt.ended < fault.healing:
                self.check("P162", False, attempt.began, lambda: f"it was suspended at {rig.clock(fault.applied)}: {op}")
        self.counts["P162"] += 1

    def compare(self, look: Look) -> None:
        """If any fresh version gives these holds, then so does the lowest that has all their changes."""
        version = max([self.seen[look.show].by(look.began), *map(moments.version_of, look.holds)])
        due = [moments.as_at(it, version) for it in self.ledgers[look.show][0] if look.after < it["heldAt"] <= version]
        got = list(map(moments.essence, look.holds))
        due = due if look.is_whole else due[: len(got)]
        self.check(
            look.promise,
            got == due,
            look.began,
            lambda: f"{look.show} at {rig.clock(look.began)} had {sorted(set(map(str, got)) - set(map(str, due)))[:3]}"
            f" for {sorted(set(map(str, due)) - set(map(str, got)))[:3]} of version {version}",
        )


def move_into(folder: Path) -> None:
    if not os.environ.get("SIEGES_MOUNTS"):
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "SIEGES_MOUNTS": "own"})
    storms.enter_own_network()
    folder.mkdir(parents=True)


def check_features(folder: Path, options: argparse.Namespace) -> int:
    sys.path.append(str(Path(__file__).resolve().parent / "features"))
    features = importlib.import_module("check")
    if not folder.exists():
        move_into(folder)
        features.run(folder, options)
        shutil.rmtree(folder / "cluster")
    return int(features.judge(folder))


def record(folder: Path, options: argparse.Namespace) -> None:
    move_into(folder)
    kept = rig.record(str(folder), options) | {"looks": looks}
    try:
        if options.backup:
            kept["backup"] |= moments.Operator(str(folder), options).look_back(kept, rig.Restored, rig.read_ledgers)
    finally:
        (folder / "record.pickle").write_bytes(pickle.dumps(kept))
        shutil.rmtree(folder / "cluster")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in dict(seed=1, seconds=150, nodes=4, replicas=3, rate=200, flood=6000, backlog=20_000).items():
        parser.add_argument("--" + name, type=int, default=default, help="(%(default)s)")
    parser.add_argument("--lanes", dest="episodes", default=LANES, help="as in storms.py, with all of its lanes (%(default)s)")
    parser.add_argument("--server", default="./holdfast", help="a planted server's script, say")
    parser.add_argument("--keep", required=True, type=Path, help="a new folder for the record, or an old one to judge again")
    for name in "h2c", "tls", "backup":
        parser.add_argument("--" + name, action="store_true", help="as in promise-check.py")
    parser.add_argument("--features", action="store_true", help=f"the load and judge of features/, for some of {FEATURES_LANES}")
    options = parser.parse_args(namespace=argparse.Namespace(slow_ends=False, light_jit=True, onlookers=True))
    options.clocks, folder = "clock" in options.episodes, options.keep.resolve()
    if "power" in options.episodes and "damage" in options.episodes:
        parser.error("a power cut could undo the damage in part")
    rig.Nemesis, rig.Cluster, rig.Provider.note_told, rig.BOTH_SIDES = Sieges, Cluster, storms.note_told, ()
    if options.features:
        return check_features(folder, options)
    rig.TITLES |= TITLES
    gc.disable()
    try:
        if not folder.exists():
            record(folder, options)
    except rig.CannotTell as why:
        if not any(why.args[1:]):
            raise
        print(f"P11  BROKEN: the ledger cannot be read: {why.args[0]}\n\nFAIL")
        return 1
    judge = Judge(pickle.loads((folder / "record.pickle").read_bytes()))
    judge.run()
    return int(judge.report())


if __name__ == "__main__":
    storms.exit_with(main)
