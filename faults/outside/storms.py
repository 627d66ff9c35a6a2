#!/usr/bin/env python3
"""Records Larkfield's sale through storms, in which faults of many kinds overlap, and judges it as promise-check.py does.

    python3 faults/outside/storms.py --seed 1 --keep DIR        # from the root of a built checkout, as root

Each kind of fault has a thread, or lane, and none waits for another. After a storm the cluster must return to full strength by itself.
Only one node's disk is ever lost or damaged, since damage can lie unnoticed until a later storm.
Every run opens with owners that are cut off from their peers and then killed, so an answer that left early is sure to be lost.
Exit: 0 if all held, 1 if a promise broke, 2 if it could not tell.
"""

import argparse
import asyncio
import fcntl
import gc
import importlib
import itertools
import os
import pickle
import random
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from hardships import nothing

rig: Any = importlib.import_module("promise-check")
FRAIL = "n2"
SIOCOUTQNSD = 0x894B
LANES = "process!,process,link,link,stall,member,provider,flood,damage"


def damage_file(dice: random.Random, data: str, is_running: bool) -> str:
    """Spoils one file of a data folder, as a failing disk or a file system's repair might."""
    pattern = dice.choice(["*.sst", "*.sst", "MANIFEST*", "*.segment", "*"])
    files = sorted(
        it for it in Path(data).rglob(pattern) if it.is_file() and "set-aside" not in it.parts and any(it.read_bytes())
    )
    if not files:
        return f"none, since there is no {pattern} yet"
    file = dice.choice(files)
    how = dice.choice(["flip", "flip", "zero"] + ["cut", "delete"] * (not is_running))
    used = len(file.read_bytes().rstrip(b"\0"))
    at = dice.choice([dice.randrange(used), max(0, used - 1 - dice.randrange(3000))])
    if how == "delete":
        file.unlink()
    elif how == "cut":
        os.truncate(file, at)
    else:
        with file.open("r+b") as out:
            out.seek(at)
            spoiled = bytes([out.read(1)[0] ^ 1 << dice.randrange(8)]) if how == "flip" else bytes(min(4096, used - at))
            out.seek(at)
            out.write(spoiled)
    return f"{how} {file.relative_to(data)} at {at} of {used}"


def shape(*commands: str) -> None:
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def note_told(provider: Any, call: list[Any], plainly: Callable[..., None] = rig.Provider.note_told) -> None:
    """Dates a 200 by when the kernel has sent it. Acknowledgments ride on the node's calls, so a narrow way in holds answers back too."""
    plainly(provider, call)
    if not provider.transport.is_closing():
        unsent = fcntl.ioctl(provider.transport.get_extra_info("socket"), SIOCOUTQNSD, bytes(4))
        if any(unsent) or provider.transport.get_write_buffer_size():
            asyncio.get_running_loop().call_later(0.05, note_told, provider, call)


class Storms(rig.Nemesis):  # type: ignore[misc]
    deaths: Iterator[int]
    until: float

    @contextmanager
    def holding(self, *names: str) -> Iterator[None]:
        """Only one lane at a time stops or starts a process."""
        for name in sorted(names):
            self.locks[name].acquire()
        try:
            for name in names:
                self.notice_death(name)
            yield
        finally:
            for name in names:
                self.locks[name].release()

    def notice_death(self, name: str) -> None:
        """A node may stop on finding damage. If it stops a second time, it gets an empty disk."""
        status = self.c.running[name].poll()
        if status is None:
            return
        self.faults.append(rig.Fault("crash", time.time() - 40, time.time(), time.time(), time.time(), {name}, {}))
        print(f"{rig.clock(time.time())}  {name} had ended by itself with status {status}", flush=True)
        if name != FRAIL or not self.is_damaged:
            self.troubles.append(("P11", f"{name} ended by itself with status {status}"))
        elif next(self.deaths) % 2:
            self.spoil(name, False, False)
        self.c.start(name)

    def victim(self, dice: random.Random) -> str:
        show = dice.choice(["rush", "hot", "hot", "brief0", "tiny2", "quiet1"])
        status, said = self.c.ask(dice.choice(self.others()), "GET", f"/objects/show/{show}", admin=True, timeout=0.4)
        return str(said["owner"] if status == 200 and dice.random() < 0.7 else dice.choice(self.others()))

    def hurt_process(self, dice: random.Random) -> None:
        node, how = self.victim(dice), dice.choice("pause pause pause long_pause kill kill term reboot".split())
        with self.holding(node):
            getattr(self, how)(node)
        time.sleep(dice.uniform(1, 3) + 3 * ("pause" not in how))

    def hurt_link(self, dice: random.Random) -> None:
        dice.choice([self.isolate, self.one_way, self.one_way, self.partial, self.flap, self.split])(self.victim(dice))
        time.sleep(dice.uniform(2, 8))

    def hurt_stall(self, dice: random.Random) -> None:
        self.hardships.stall("stalled disk", [self.victim(dice)], dice.choice([0.3, 1, 2, 6]))
        time.sleep(dice.uniform(2, 8))

    def hurt_member(self, dice: random.Random) -> None:
        names = dice.sample(list(self.c.members), dice.choice([1, 1, 2, 3]))
        with self.holding(*names):
            dice.choice([self.freeze, self.stop])("member", names, dice.choice([0.5, 2, 6]))
        time.sleep(dice.uniform(3, 9))

    def hurt_provider(self, dice: random.Random) -> None:
        mood, seconds = dice.randrange(1, len(rig.Provider.MOODS)), dice.choice([1, 3, 8])
        begin, end = (lambda: setattr(self.shared.mood, "value", mood)), (lambda: setattr(self.shared.mood, "value", 0))
        self.strike("provider " + rig.Provider.MOODS[mood], [], begin, seconds, end)
        time.sleep(dice.uniform(2, 8))

    def hurt_narrow(self, dice: random.Random) -> None:
        """Only what is sent to the provider crawls. Answers and bare acknowledgments pass."""
        rate = dice.choice([10, 30, 100])

        def narrow() -> None:
            shape(
                "qdisc add dev lo root handle 1: htb default 1",
                "class add dev lo parent 1: classid 1:1 htb rate 30gbit burst 10m cburst 10m quantum 60000",
                f"class add dev lo parent 1: classid 1:2 htb rate {rate}kbps burst 70k cburst 70k quantum 60000",
                "filter add dev lo parent 1: protocol ip prio 1 u32 match u16 0 0xffc0 at 2 flowid 1:1",
                f"filter add dev lo parent 1: protocol ip prio 2 u32 match ip dport {rig.PROVIDER_PORT} 0xffff flowid 1:2",
            )

        self.strike(
            "provider narrow", [], narrow, dice.choice([6, 14]), lambda: shape("qdisc del dev lo root"), kB=rate
        )
        time.sleep(dice.uniform(1, 5))

    def hurt_flood(self, dice: random.Random) -> None:
        if not self.shared.pipes.value:
            self.strike("rush", [], lambda: self.flood(self.c.options.flood), 0, nothing)
        time.sleep(dice.uniform(2, 7))

    def hurt_starve(self, dice: random.Random) -> None:
        names = dice.choice([[self.victim(dice)], self.others()])
        with self.holding(*names):
            self.hardships.crowd_one_core("starve", names, dice.choice([0, 1, 3]), 10)
        time.sleep(dice.uniform(1, 4))

    def hurt_clock(self, dice: random.Random) -> None:
        dice.choice([self.hardships.jump, self.hardships.jump, self.hardships.creep])(self.victim(dice))
        time.sleep(dice.uniform(0, 4))

    def hurt_damage(self, dice: random.Random) -> None:
        data = self.c.all[FRAIL]["data"]

        def damage() -> None:
            print(f"{rig.clock(time.time())}  damage: {damage_file(dice, data, FRAIL in self.c.running)}", flush=True)

        with self.holding(FRAIL):
            self.is_damaged, roll = True, dice.random()
            if roll < 0.3:
                self.freeze("pause", [FRAIL], damage)
            elif roll < 0.92:
                self.stop("damaged disk", [FRAIL], 0, damage)
            else:
                self.empty_disk(FRAIL, FRAIL in self.copied)
        time.sleep(dice.uniform(4, 9))

    def hurt_rebuild(self, dice: random.Random) -> None:
        """The coordinator loses its disks, and the nodes are restarted one by one while the others go on serving."""
        began, members = time.time(), list(self.c.members)
        with self.holding(*members):
            self.stop("empty members", members, 1, lambda: [self.c.remove(it, "data", "run") for it in members])
        for node in dice.sample(self.others(), len(self.c.nodes)):
            with self.holding(node):
                self.stop("restart", [node], 0)
            time.sleep(dice.uniform(0, 2))
        for _ in range(3):
            if not (
                failure := self.c.command("rebuild-coordinator", "--coordinator", self.c.coordinator, "--wait", "40s")
            ):
                break
            print(f"{rig.clock(time.time())}  rebuild: {failure}", flush=True)
        else:
            self.troubles.append(("P57", failure))
        self.faults.append(rig.Fault("rebuild", began, began, time.time(), time.time(), set(self.c.all), {}))
        time.sleep(max(0, self.until - time.time()))

    def hurt_upgrade(self, dice: random.Random) -> None:
        """With an earlier release as --server: restarts a node on this checkout's build, or sometimes on that release again."""
        node, earlier, here = dice.choice(self.others()), str(Path(self.c.options.server).resolve().parent), os.getcwd()
        command, swap = self.c.all[node]["command"], (earlier, here) if dice.random() < 0.75 else (here, earlier)
        with self.holding(node):
            command[:] = [it if it.endswith("larkfield.jar") else it.replace(*swap) for it in command]
            print(f"{rig.clock(time.time())}  {node} is to run {swap[1]}", flush=True)
            self.term(node)
        time.sleep(dice.uniform(6, 10))

    def lane(self, name: str, dice: random.Random) -> None:
        try:
            time.sleep(dice.uniform(0, 3))
            while time.time() < self.until:
                getattr(self, "hurt_" + name)(dice)
        except Exception:
            traceback.print_exc()
            self.has_failed = True

    def doom_owner(self, show: str) -> None:
        """Its clients still reach it, but nothing that it does from now on can be saved."""
        node = self.c.insist("GET", f"/objects/show/{show}", admin=True)["owner"]

        def wait_and_kill() -> None:
            time.sleep(1.5)
            self.stop("kill", [node], 0)

        self.cut("doom", [node], self.between([node], self.others(node)), wait_and_kill, ["drop"], alone=[node])

    def recover(self, after: str) -> bool:
        def is_whole() -> bool:
            with self.holding(*self.c.all):
                return bool(self.c.is_whole())

        rig.within(60 * self.is_damaged, is_whole, 0.4)
        return bool(super().recover(after))

    def run(self, seconds: int, lanes: list[str]) -> None:
        self.locks = {name: threading.Lock() for name in self.c.all}
        self.has_failed, self.is_damaged, self.deaths, end = False, False, itertools.count(), time.time() + seconds
        for show in "hot", "quiet0":
            self.shared.hurting.value = 1
            self.doom_owner(show)
            self.recover("a doomed owner")
        while time.time() < end - 8:
            chosen = [it.rstrip("!") for it in lanes if it.endswith("!") or self.dice.random() < 0.55]
            self.until, self.shared.hurting.value = min(end, time.time() + self.dice.uniform(18, 30)), 1
            print(f"{rig.clock(time.time())}  == a storm of {chosen}", flush=True)
            threads = [
                threading.Thread(target=self.lane, args=(it, random.Random(self.dice.random()))) for it in chosen
            ]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
            self.shared.hurting.value = 0
            if self.has_failed:
                raise rig.CannotTell("a fault could not be made")
            if not self.recover("a storm"):
                return
            time.sleep(2)
        time.sleep(6)
        self.lose_approvals()


class Judge(rig.Judge):  # type: ignore[misc]
    def hurt(self, node: str, began: float, ended: float) -> bool:
        """A shard may also have no owner while one node is hurt beside a stalled disk or the coordinator."""
        faults = self.near(began, ended)
        victims = {name for it in faults for name in [*it.touched, *it.about.get("stalled", ())]}
        return node in victims or len(victims) > 1


def enter_own_network() -> None:
    if not os.environ.get("PROMISE_CHECK_NETWORK"):
        os.execvpe(
            "unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "PROMISE_CHECK_NETWORK": "own"}
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def exit_with(verdict: Callable[[], int]) -> None:
    try:
        sys.exit(verdict())
    except rig.CannotTell as why:
        print("COULD NOT TELL:", *why.args)
    except Exception:
        traceback.print_exc()
    sys.exit(2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in dict(seed=1, seconds=150, nodes=4, rate=300, flood=6000, backlog=20_000).items():
        parser.add_argument("--" + name, type=int, default=default, help="(%(default)s)")
    more = "one with ! is in every storm. There are also narrow, starve, clock, upgrade and rebuild (%(default)s)"
    parser.add_argument("--lanes", dest="episodes", default=LANES, help=more)
    parser.add_argument("--server", default="./holdfast", help="a planted server's script, say")
    parser.add_argument(
        "--keep", required=True, type=Path, help="a new folder for the record, or an old one to judge again"
    )
    parser.add_argument("--h2c", action="store_true", help="the provider speaks HTTP/2, which needs hpack")
    fixed = argparse.Namespace(replicas=3, tls=False, slow_ends=False, backup=False, light_jit=True)
    options = parser.parse_args(namespace=fixed)
    options.clocks, folder = "clock" in options.episodes, options.keep.resolve()
    options.onlookers = "upgrade" not in options.episodes  # An earlier release's Larkfield has no views.
    if "rebuild" in options.episodes and "damage" in options.episodes:
        parser.error("a rebuild needs every voter's disk")
    gc.disable()
    rig.Nemesis, rig.Provider.note_told, rig.BOTH_SIDES = Storms, note_told, ()
    if not folder.exists():
        enter_own_network()
        folder.mkdir(parents=True)
        (folder / "record.pickle").write_bytes(pickle.dumps(rig.record(str(folder), options)))
        shutil.rmtree(folder / "cluster")
    judge = Judge(pickle.loads((folder / "record.pickle").read_bytes()))
    judge.run()
    return int(judge.report())


if __name__ == "__main__":
    exit_with(main)
