#!/usr/bin/env python3
"""Records hours of Larkfield's life in minutes, by making all machines' clocks leap, and judges its keys and its timers.

    python3 faults/outside/hours.py --seed 1 --keep DIR        # from the root of a built checkout, as root

A leap is what processes see when their machines stand still. So keys age and are forgotten, and idle shows leave memory, while nodes are killed and paused.
Payments are off, so no charge is ever in doubt, and no fault excuses a late hold. At the end the wall clocks go back, and old dated keys come again.
Exit: 0 if all held, 1 if a promise broke, 2 if it could not tell.
"""

import argparse
import asyncio
import bisect
import collections
import gc
import importlib
import itertools
import json
import mmap
import multiprocessing
import pickle
import random
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

import storms

rig: Any = importlib.import_module("promise-check")
MINUTE, HOUR = 60, 3600
HOT = {"rapid": 1500, "brief": 12_000, "slow": 20 * MINUTE * 1000, "patient": 3 * HOUR * 1000}
COLD = {f"cold{i}": [900, 5000, 15 * MINUTE * 1000, 2 * HOUR * 1000][i % 4] for i in range(600)}
TITLES = {"P186": "a dated key is refused only once it is old", "P209": "no dated key runs twice"}


class Time:
    """The seconds by which the monotonic clocks, and the wall clocks, of all processes have leapt."""

    def __init__(self, file: Path) -> None:
        file.write_bytes(bytes(16))
        with file.open("r+b") as opened:
            self.leaps = memoryview(mmap.mmap(opened.fileno(), 16)).cast("q")

    def now(self) -> float:
        return time.time() + self.leaps[0]

    def wall_millis(self) -> int:
        return int((time.time() + self.leaps[1]) * 1000)

    def leap(self, seconds: int) -> None:
        self.leaps[0] += seconds
        self.leaps[1] += seconds


class Cluster(rig.Cluster):  # type: ignore[misc]
    def start(self, *names: str) -> None:
        for name in names:
            java, *rest = self.all[name]["command"]
            heap = [re.sub(r"^(-Xm[sx]|-XX:SoftMaxHeapSize=)\d+m$", rf"\g<1>{self.options.heap}m", it) for it in rest]
            env = {"LD_PRELOAD": f"{self.folder}/leap.so", "LEAPS": f"{self.folder}/leaps"}
            with open(f"{self.folder}/{name}.log", "a") as log:
                command = [java, *(heap if name in self.nodes else rest)]
                self.running[name] = subprocess.Popen(command, env=env, group=self.group[name], stdout=log, stderr=log)


class Buyers(rig.Crowd):  # type: ignore[misc]
    def __init__(self, cluster: Cluster, shared: Any, seed: int, clock: Time) -> None:
        super().__init__(cluster, shared, seed)
        self.clock, rig.now = clock, clock.now
        self.dated: list[Any] = []

    async def send(self, op: Any, more: str = "") -> Any:
        node = self.dice.choice(self.nodes)
        began, ended, *rest = await self.exchange(self.cluster.port(node), op.bytes(more), 25)
        self.ops += [op] * (not op.tries)
        op.tries.append(rig.Try(began, ended, node, *rest))
        return op.tries[-1]

    async def change(self, op: Any) -> Any:
        is_dated = self.dice.random() < 0.5
        op.key = (
            f"hf-{self.clock.wall_millis()}-{self.dice.getrandbits(128):032x}" if is_dated else f"k{next(self.numbers)}"
        )
        got = await self.send(op)
        (self.dated if is_dated else self.keyed).append(op)
        return got

    async def buy(self, show: str) -> None:
        buyer, seats = f"b{next(self.numbers)}", self.seats(show)
        body = json.dumps({"buyer": buyer, "seats": seats}).encode()
        got = await self.change(rig.Op("hold", show, "POST", f"/shows/{show}/holds", body, about=buyer))
        if got.status == 201:
            self.holds[show].append(hold := json.loads(got.body)["hold"])
            if self.dice.random() < (
                0.97 if show in ("brief", "slow") else 0.4
            ):  # Timers that are seldom kept stay young.
                await self.change(rig.Op("release", show, "DELETE", f"/shows/{show}/holds/{hold}", about=hold))

    async def repeat(self) -> None:
        """A plain key comes again within its hour, which leaves room for a leap. A dated one may hide its age behind a fresh header."""
        if self.dated and self.dice.random() < 0.5:
            fresh = f"Holdfast-Key-Time: {self.clock.wall_millis()}\r\n"
            await self.send(self.dice.choice(self.dated), fresh * (self.dice.random() < 0.7))
            return
        first = bisect.bisect(self.keyed, self.clock.now() - HOUR + MINUTE, key=lambda op: float(op.tries[0].ended))
        if first < len(self.keyed):
            op = self.keyed[self.dice.randrange(first, len(self.keyed))]
            if self.clock.now() - op.tries[0].began < HOUR:
                await self.send(op)

    async def shop(self) -> None:
        while not self.shared.stop.value:
            show, roll = self.dice.choice(list(HOT if self.dice.random() < 0.85 else COLD)), self.dice.random()
            is_resting = show in ("slow", "patient") and self.shared.resting.value
            if self.shared.only_dated.value and self.dated:
                await self.send(self.dice.choice(self.dated))
            elif is_resting:
                await self.buy("rapid")
            elif roll < 0.45:
                await self.buy(show)
            elif roll < 0.6:
                await self.read(show)
            else:
                await self.repeat()
            await asyncio.sleep(self.dice.expovariate(1 / self.cluster.options.think))

    async def read(self, show: str) -> None:
        hold = self.some_hold(show)
        record = rig.Op("record", show, "GET", f"/shows/{show}/holds/{hold}", about=hold)
        await self.send(self.dice.choice([record, rig.Op("summary", show, "GET", f"/shows/{show}")]))

    async def run(self, buyers: int) -> Any:
        await asyncio.gather(*(self.shop() for _ in range(buyers)))
        return self.ops


class Judge(rig.Judge):  # type: ignore[misc]
    ops: list[Any]

    def run(self) -> None:
        by_show: dict[str, list[Any]] = collections.defaultdict(list)
        self.answers: dict[str, list[Any]] = collections.defaultdict(list)
        self.excused: set[str] = set()
        for op in self.ops:
            self.set_aside_old_keys(op)
            by_show[op.show] += [op] * bool(op.tries)
            self.answers[op.show] += [(op, it, json.loads(it.body)) for it in op.tries if rig.settled(it)]
            for attempt in op.tries:
                if attempt.status > 0:
                    self.form(op, attempt)
        everything = self.ops
        self.requests = {op.about: op for op in everything if op.kind == "hold"}
        for show in rig.SHOWS:
            self.ops = by_show[show]
            self.show(show)
            made = collections.Counter(hold["buyer"] for hold in self.ledgers[show][0])
            for op in self.ops:
                if op.kind == "hold" and op.key.startswith("hf-"):
                    self.check("P209", made[op.about] < 2, op.tries[0].began, lambda: f"it ran twice: {op}")
        self.ops = everything
        self.keys()
        self.counts["P11"] += len(self.recoveries)
        for promise, trouble in self.troubles:
            self.broken[promise].append((0, trouble))

    def set_aside_old_keys(self, op: Any) -> None:
        """Leaves out the 412s, and a plain key's attempts that a leap took past its hour."""
        op.tries.sort()
        born = op.tries[0].began
        if op.key and op.key.startswith("hf-"):
            for it in op.tries:
                is_old = it.ended - born > 50 * MINUTE - 1 or it.ended > self.went_back
                self.check(
                    "P186", it.status != 412 or is_old, it.began, lambda: f"refused after {it.ended - born:.0f} s: {op}"
                )
                self.notes["refused by the shard's dates"] += b"have been forgotten" in it.body
            op.tries = [it for it in op.tries if it.status != 412] or [op.tries[0]._replace(status=-1)]
        elif op.key and any(it.ended - born > HOUR for it in op.tries):
            self.notes["plain keys that a leap took past their hour"] += 1
            op.tries = [it if it.ended - born <= HOUR else it._replace(status=0) for it in op.tries]
            self.excused.add(op.about)

    def origins(self, show: str, holds: list[Any], seen: Any) -> None:
        super().origins(show, [it for it in holds if it["buyer"] not in self.excused], seen)

    def payments(self, *_: Any) -> None:
        """There are none."""

    def timers(self, show: str, holds: list[Any], calls: Any, answers: list[Any], watches: Any, seen: Any) -> None:
        seconds = rig.SHOWS[show][1] / 1000
        fresh = [(body["version"], it.began) for op, it, body in answers if it is op.tries[0] and "version" in body]
        looks = sorted(it for it in fresh if it[1] < self.went_back)
        latest = [0, *itertools.accumulate((began for _, began in looks), max)]
        for hold in holds:
            asked, ended = self.requests[hold["buyer"]].tries[0].began, hold["endedAt"] or float("inf")
            due_by, still = seen.first(hold["heldAt"]) + seconds, latest[bisect.bisect(looks, (ended, 0))]
            if hold["state"] == "expired":
                early = asked + seconds - seen.first(ended)
                self.check("P21", early < 0.002, asked, lambda: f"{show}: {hold} expired {early:.3f} s early")
            if hold["state"] == "expired" or still > due_by:
                self.check(
                    "P22", still < due_by + 1, still, lambda: f"{show}: {hold} was held {still - due_by:.2f} s late"
                )
                if due_by < still:
                    self.notes["latest expiry, in ms"] = max(
                        self.notes["latest expiry, in ms"], int((still - due_by) * 1000)
                    )


def let_hours_pass(nemesis: Any, clock: Time, options: argparse.Namespace) -> None:
    dice, end = random.Random(options.seed), time.time() + options.seconds
    while time.time() < end:
        time.sleep(dice.uniform(2, 5))
        nemesis.shared.resting.value = dice.random() < 0.4
        time.sleep(0.5)
        if options.leap:
            clock.leap(seconds := dice.randrange(options.leap // 8, options.leap))
            print(f"{rig.clock(time.time())}  a leap of {seconds} s, to {clock.leaps[0] / HOUR:.2f} hours", flush=True)
        time.sleep(dice.choice([0, 1, 2]))
        owner = nemesis.c.insist("GET", f"/objects/show/{dice.choice(list(HOT))}", admin=True)["owner"]
        nemesis.shared.resting.value = False
        if episode := dice.choice(options.episodes.split(",")):
            getattr(nemesis if hasattr(nemesis, episode) else nemesis.hardships, episode)(owner)
            nemesis.recover(episode)


def record(folder: Path, options: argparse.Namespace) -> dict[str, Any]:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "leap.so", Path(__file__).with_name("leap.c")], check=True)
    shared = argparse.Namespace(**{name: multiprocessing.RawValue("i") for name in ("stop", "resting", "only_dated")})
    clock, cluster = Time(folder / "leaps"), Cluster(str(folder), options, ["--payments", "off"])
    try:
        cluster.cut(None)
        cluster.start(*cluster.all)
        nemesis = rig.Nemesis(cluster, shared, options.seed)
        nemesis.recover("the start")
        for show, (seats, millis, *_) in rig.SHOWS.items():
            cluster.insist("PUT", f"/shows/{show}", {"seats": seats, "holdMillis": millis})
        buyers = rig.Child(folder, "buyers", lambda: Buyers(cluster, shared, options.seed, clock).run(options.buyers))
        let_hours_pass(nemesis, clock, options)
        shared.only_dated.value, went_back = 1, clock.now()
        for wall in clock.leaps[1] // 2, 0:
            nemesis.stop("wall clocks go back", list(cluster.nodes), 0, lambda: clock.leaps.__setitem__(1, wall))
            nemesis.recover("the wall clocks went back")
            time.sleep(5)
        shared.stop.value = 1
        ops = buyers.result()
        clock.leaps[1] = clock.leaps[0] + 4 * HOUR  # So no hold expires while the ledgers are read.
        ledgers = rig.read_ledgers(cluster)[0]
        faults = [it._replace(began=0, healed=0) for it in nemesis.faults]  # Their times have not leapt.
        empty: dict[str, Any] = dict(calls=[], watches=[], sightings=[], accounts={})
        outcome = dict(
            ops=ops, ledgers=ledgers, faults=faults, troubles=nemesis.troubles, recoveries=nemesis.recoveries
        )
        return empty | outcome | dict(went_back=went_back, ended=clock.now())
    finally:
        cluster.close()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default, says in [
        ("seed", 1, "decides the leaps and the faults"),
        ("seconds", 150, "how long those go on"),
        ("nodes", 3, ""),
        ("heap", 256, "in MB"),
        ("buyers", 64, ""),
        ("think", 0.01, "a buyer's mean pause, in seconds"),
        ("leap", 1500, "the longest, in seconds"),
        ("episodes", ",,,,kill,term,pause,reboot,empty_disk,kill_all", "one follows each leap; an empty name is none"),
        ("server", "./holdfast", "a planted server's script, say"),
    ]:
        parser.add_argument("--" + name, type=type(default), default=default, help=f"{says} (%(default)s)")
    parser.add_argument(
        "--keep", required=True, type=Path, help="a new folder for the record, or an old one to judge again"
    )
    options = parser.parse_args(namespace=argparse.Namespace(replicas=3, tls=False, clocks=False, light_jit=True))
    gc.disable()
    rig.SHOWS.clear()
    rig.SHOWS.update({show: (200_000 if show in HOT else 30, millis, 0, 0) for show, millis in (HOT | COLD).items()})
    rig.TITLES.update(TITLES)
    rig.BOTH_SIDES, folder = (), options.keep.resolve()
    if not folder.exists():
        storms.enter_own_network()
        folder.mkdir(parents=True)
        (folder / "record.pickle").write_bytes(pickle.dumps(record(folder, options)))
        shutil.rmtree(folder / "cluster")
    judge = Judge(pickle.loads((folder / "record.pickle").read_bytes()))
    judge.run()
    return int(judge.report())


if __name__ == "__main__":
    storms.exit_with(main)
