#!/usr/bin/env python3
"""Keeps rooms busy with sockets, replies that wait, letters and calls, while clocks are wrong, links are cut and disks are full, all at once.

With --restore it then backs the cluster up both ways with all of that under way, and restores each backup into more shards.
Run it from the root of a built checkout, as root. It exits with 1 if a promise broke, and with 2 if it could not be staged.
"""
import argparse
import asyncio
import itertools
import random
import signal
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import verdicts
from guests import Guests
from premises import PROVIDER, Premises, isolate, premises, rig
from staging.lib import scratch
from staging.rig import Provider, Rig, holdfast, staged, verdict

ROOMS = [f"r{it}" for it in range(8)]
ERRORS = [0.4, 3, 100, 7200, 86400, -0.4, -3, -100, -7200, -86400]


class Storm:
    """Each round has a fault of each kind, and they begin and end in any order."""

    def __init__(self, it: Premises, dice: random.Random) -> None:
        self.it, self.cluster, self.dice = it, it.cluster, dice

    def some(self) -> list[str]:
        return self.dice.sample(self.it.nodes, self.dice.choice([1, 1, 2, 2, len(self.it.nodes)]))

    def clock(self) -> Callable[[], object]:
        errors = {node: self.dice.choice(ERRORS) for node in self.some()}
        say("clocks", errors)
        for node, error in errors.items():
            self.it.set_clock(node, error)
        return lambda: list(map(self.it.set_clock, errors, itertools.repeat(0)))

    def disk(self) -> Callable[[], object]:
        free = {node: self.dice.choice([200, 200, 100, 50, 50, 0]) for node in self.some()}
        say("free megabytes", free)
        for node, megabytes in free.items():
            self.it.leave_free(node, megabytes)
        return lambda: list(map(self.it.leave_free, free, itertools.repeat(None)))

    def cut(self) -> Callable[[], object]:
        node = self.dice.choice(self.it.nodes)
        out = [(node, it) for it in self.it.nodes if it != node]
        into, coordinator = [(b, a) for a, b in out], [(node, it) for it in self.cluster.members]
        anyhow = self.dice.sample(list(itertools.permutations(self.it.nodes, 2)), 2)
        pairs = self.dice.choice([out, into, out + into, out + into + coordinator, out[:1] + into[:1], anyhow])
        how = self.dice.choice(["drop", "drop", "reject with tcp reset"])
        say("cut", pairs, how)
        self.cluster.cut("storm", pairs, how)
        return lambda: self.cluster.cut("storm")

    def process(self) -> Callable[[], object]:
        node, number = self.dice.choice(self.it.nodes), self.dice.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT])
        say(number.name, node)
        self.cluster.tell(number, node)
        return lambda: self.cluster.tell(signal.SIGCONT, node) if number == signal.SIGSTOP else self.it.revive()

    def rage(self, seconds: int, kinds: list[str]) -> list[str]:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            cures = []
            for kind in self.dice.sample(kinds, len(kinds)):
                cures.append(getattr(self, kind)())
                time.sleep(self.dice.uniform(0, 3))
            time.sleep(self.dice.choice([0, 2, 8]))
            for cure in self.dice.sample(cures, len(cures)):
                cure()
                time.sleep(self.dice.uniform(0, 2))
            say("healed; had stopped:", self.it.revive())
            if not self.it.is_whole(60):
                return [f"not whole: a minute after the faults. {holdfast('status', *self.it.admin())}"]
            time.sleep(3)
        return []


def say(*words: object) -> None:
    print(time.strftime("%T"), *words)


async def stop(guests: Guests, jobs: list[asyncio.Task[None]]) -> None:
    guests.runs = False
    done, left = await asyncio.wait(jobs, timeout=4)
    for job in done:
        job.result()
    for job in left:
        job.cancel()


async def settle(guests: Guests, seconds: int, but: str = "nothing") -> verdicts.Diaries:
    end = time.monotonic() + seconds
    while True:
        diaries = await guests.diaries()
        if time.monotonic() > end or all(it.startswith(but) for it in verdicts.of_diaries(diaries, True)):
            return diaries
        await asyncio.sleep(2)


async def ask_again(guests: Guests, diaries: verdicts.Diaries) -> list[str]:
    """Repeats each wait that has begun, and each other change that ran and was never answered."""
    index, broken = verdicts.places(diaries), []
    for change in guests.changes:
        if verdicts.beginning(change, index) and ("/wait" in change.path or not change.answers):
            if not await guests.attempt(change) and not await guests.attempt(change):
                broken.append(f"no answer: {change.path}")
    return broken


async def storm(http: aiohttp.ClientSession, options: argparse.Namespace) -> list[str]:
    with premises(nodes=options.nodes) as it:
        guests = Guests(http, it.urls(), ROOMS, "a", 3000)
        jobs = guests.start(24)
        await asyncio.sleep(4)
        broken = await asyncio.to_thread(Storm(it, random.Random(options.seed)).rage, options.seconds, options.faults.split(","))
        await stop(guests, jobs)
        # An author's timer that was set under a fast clock waits for that time. Nothing else may.
        early = verdicts.of_diaries(await settle(guests, 40, but="never ended waits"), True)
        broken += [f"with right clocks, {it}" for it in early if not it.startswith("never ended waits")]
        for node in it.nodes:
            it.set_clock(node, max(ERRORS) + 100)
        broken += await ask_again(guests, await settle(guests, 40))
        diaries = await guests.diaries()
        say(sum(map(len, diaries.values())), "lines;", len(guests.visits), "sockets;", dict(sorted(guests.counts.items())))
        return [*broken, *verdicts.of_diaries(diaries, True), *verdicts.of_guests(guests, diaries)]


async def restore(old: Guests, jar: str, backup: SimpleNamespace, before: verdicts.Diaries) -> list[str]:
    flags = ["--restore", backup.place, *backup.flags, "--set", PROVIDER]
    with await asyncio.to_thread(Rig, jar, 21000, *flags) as restored:
        guests, began = Guests(old.http, restored.urls(), ROOMS, "b", 3000), time.monotonic()
        kept = {room: [it for it in lines if not it.timeline] for room, lines in (await guests.diaries()).items()}
        broken = [f"wrong past: {room}" for room, lines in kept.items() if lines != before[room][: len(lines)]]
        broken += [f"short past: {room}" for room, lines in kept.items() if len(lines) < backup.floor[room]]
        inherited = list(verdicts.of_diaries(kept, True))
        say("restored", flags, {kind: sum(kind in it for it in inherited) for kind in ("opened", "waits", "called", "letters")})
        staged(any("opened" in it for it in inherited) and any("waits" in it for it in inherited), "nothing was under way")
        # The old clients come back under their keys. An answer that they had before the backup must be given again.
        index = verdicts.places(kept)
        for change in old.changes:
            if "/wait" in change.path and verdicts.beginning(change, index):
                answers = [it for it in change.answers if it[0] < backup.began]
                guests.changes.append(type(change)(change.room, change.op, change.path, change.floor, True, answers))
        jobs = [asyncio.create_task(guests.attempt(it, 60)) for it in guests.changes if not it.answers]
        load = guests.start(8)
        if backup.is_struck:
            await asyncio.sleep(random.uniform(0, 12))
            await asyncio.to_thread(restored.hurt, random.Random(), ("kill", "pause", "kill all"))
        await asyncio.sleep(max(5, began + 22 - time.monotonic()))
        late = set(inherited) & set(verdicts.of_diaries(await guests.diaries(), True))
        broken += [f"late close: {it}" for it in late if "opened" in it and not backup.is_struck]
        await stop(guests, load)
        await asyncio.gather(*jobs)
        broken += await ask_again(guests, await settle(guests, 60))
        diaries = await guests.diaries()
        say(sum(map(len, diaries.values())), "lines;", len(guests.visits), "sockets;", dict(sorted(guests.counts.items())))
        return [*broken, *verdicts.of_diaries(diaries, True), *verdicts.of_guests(guests, diaries)]


async def restores(http: aiohttp.ClientSession, options: argparse.Namespace) -> list[str]:
    folder, dice = scratch(), random.Random(options.seed)
    (place := folder / "continuous").mkdir()
    with premises("--backup", str(place), nodes=options.nodes) as it:
        guests = Guests(http, it.urls(), ROOMS, "a", 60_000)
        jobs = guests.start(150)
        await asyncio.sleep(8)
        broken = await asyncio.to_thread(Storm(it, dice).rage, options.seconds, options.faults.split(","))

        def moment(place: Path, *flags: object) -> SimpleNamespace:
            return SimpleNamespace(place=place, flags=flags, floor=dict(guests.floor), began=time.monotonic(), is_struck=dice.random() < 0.5)

        backups = [moment(folder / "once", "--shards", dice.choice([10, 30, 640]))]
        code, said = await asyncio.to_thread(holdfast, "backup", folder / "once", *it.admin())
        staged(code == 0, said)
        await asyncio.sleep(3)
        at = datetime.fromtimestamp(time.time() + 0.002, UTC).isoformat()
        backups.append(moment(place, "--shards", dice.choice([10, 30, 640]), "--at", at))
        await asyncio.sleep(5)
        await stop(guests, jobs)
        before = await guests.diaries()
        broken += [*verdicts.of_diaries(before, False), *verdicts.of_guests(guests, before)]
    for backup in backups:
        broken += await restore(guests, it.jar, backup, before)
    return broken


async def main(options: argparse.Namespace) -> list[str]:
    Provider(rig.PROVIDER_PORT, slow=1)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        return await (restores if options.restore else storm)(http, options)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1, help="decides the faults")
parser.add_argument("--seconds", type=int, default=150, help="how long faults go on")
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--faults", default="clock,disk,cut,process", help="leave out clock with --restore, since it dates the backup late")
parser.add_argument("--restore", action="store_true")
arguments = parser.parse_args()
isolate()
verdict(asyncio.run(main(arguments)))
