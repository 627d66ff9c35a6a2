#!/usr/bin/env python3
"""Keeps a few objects busy with timers, calls, maps, repeated keys, crowds of readers and watchers, through faults and deploys.

Run it from the root of a built checkout. It exits with 1 if a promise broke, and with 2 if it could not be staged.
"""
import argparse
import asyncio
import collections
import itertools
import json
import math
import random
import shutil
import signal
import sys
import tempfile
import time
from stage import PROVIDER_PORT, Cluster, Connection, ask, build, provide, require, within

# Each object's writers, and what they ask for. "slow" is overloaded, and "gone" is deleted now and then.
THINGS = {"hot": (3, "steps=40"), "call": (3, "steps=10"), "gone": (2, "steps=40"), "slow": (200, "sleep=15")}
FAULTS = "kill,pause,term,wipe,kill all,pause two,deploy,deploy,backup"


class Run:
    def __init__(self, cluster, options, folder, jars):
        self.cluster, self.options, self.folder, self.jars = cluster, options, folder, jars
        self.dice, self.ops, self.runs = random.Random(options.seed), itertools.count(1), True
        self.broken, self.counts = [], collections.Counter()
        self.floor = dict.fromkeys(THINGS, (0, 0))
        self.sums = {thing: {} for thing in THINGS}
        self.saved = {thing: [] for thing in THINGS}
        self.silent_since, self.backup = math.inf, None

    def breaks(self, what):
        self.broken.append(what)
        if len(self.broken) < 20:
            print(time.strftime("%T"), "BROKEN", what)

    def saw(self, thing, it, floor, how):
        place = it["life"], it["n"]
        if it["life"] == 0 and thing == "gone":
            return
        if place < floor:
            self.breaks(f"stale: {how} of {thing} gave {it} after {floor} was seen")
        if self.sums[thing].setdefault(place, it["sum"]) != it["sum"]:
            self.breaks(f"two histories: {how} of {thing} gave {it}, and another gave {self.sums[thing][place]}")
        self.floor[thing] = max(self.floor[thing], place)

    def doors(self):
        return [Connection(self.cluster.port(name)) for name in self.cluster.nodes]

    async def write(self, thing, query):
        doors = self.doors()
        while self.runs:
            op, luck, may_have_run, floor = next(self.ops), random.random(), False, self.floor[thing]
            how = "throw" if luck < 0.002 else "bad" if luck < 0.004 else "mute" if luck < 0.01 else ""
            if thing == "gone" and luck > 0.996:
                how = random.choice(["delete", "delete", "delete-throw"])
            path = f"/t/{thing}?op={op}&how={how}&{query}"
            while True:
                status, it = await random.choice(doors).ask("POST", path, f"k{op}")
                self.counts[f"write {status}"] += 1
                if status in (200, 400, 500) or (status == 429 and not may_have_run):
                    break
                may_have_run |= status != -1
                await asyncio.sleep(0.1)
            if status == 200:
                self.saw(thing, it, floor, "a write")
                self.saved[thing].append((op, path, it))
                if how == "delete":
                    self.floor[thing] = max(self.floor[thing], (it["life"], math.inf))
            elif status != 429 and how not in ("throw", "bad", "delete-throw"):
                self.breaks(f"failed: {path} got {status} {it}")
            await asyncio.sleep(0.3 if status == 429 else 0.002)

    async def repeat(self):
        doors = self.doors()
        while self.runs:
            thing = random.choice(["hot", "call", "gone"])
            if done := self.saved[thing]:
                op, path, first = done[-1 - int(len(done) * random.random() ** 3)]
                status, it = await random.choice(doors).ask("POST", path, f"k{op}")
                self.counts[f"repeat {status}"] += 1
                if status == 200 and it != first:
                    self.breaks(f"ran twice: {path} gave {first}, and then {it}")
            await asyncio.sleep(0.005)

    async def crowd(self, thing, name):
        async def read(door):
            floor, began = self.floor[thing], time.monotonic()
            status, it = await door.ask("GET", "/t/" + thing)
            self.counts[f"read {it['by'] if status == 200 else status}"] += 1
            if status == 200:
                self.saw(thing, it, floor, "a read at " + name)
                if began > self.silent_since:
                    self.breaks(f"no majority: {name} gave {it}")
            elif status not in (-1, 0, 429, 503):
                self.breaks(f"failed: a read at {name} got {status} {it}")

        doors = [Connection(self.cluster.port(name)) for _ in range(30)]
        while self.runs:
            await asyncio.gather(*map(read, doors))
            await asyncio.sleep(0.08)

    async def watch(self, thing, name):
        while self.runs:
            writer = None
            try:
                floor = self.floor[thing]
                reader, writer = await asyncio.open_connection("127.0.0.1", self.cluster.port(name))
                upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ=="
                writer.write(f"GET /t/{thing}/feed HTTP/1.1\r\nHost: x\r\n{upgrade}\r\n\r\n".encode())
                if (await reader.readuntil(b"\r\n\r\n"))[9:12] == b"101":
                    await self.follow(thing, reader, writer, floor)
            except (OSError, EOFError):
                pass
            if writer:
                writer.close()
            await asyncio.sleep(0.3)

    async def follow(self, thing, reader, writer, floor):
        while True:
            kind, length = await reader.readexactly(2)
            length = length if length < 126 else int.from_bytes(await reader.readexactly(2 if length == 126 else 8), "big")
            body = await reader.readexactly(length)
            if kind & 15 == 8:
                self.counts["watcher closed"] += thing != "gone"
                return
            if kind & 15 == 9:
                writer.write(bytes([0x8A, 0x80 | length, 0, 0, 0, 0]) + body)
            elif "view" in (message := json.loads(body)):
                view = message["view"]
                self.saw(thing, view, floor, "a watcher")
                floor = view["life"], view["n"]
            else:
                for change in message["changes"]:
                    view = {**view, "n": view["n"] + 1, "sum": (view["sum"] * 31 + change["by"]) % 1_000_000_007}
                    self.saw(thing, view, floor, "a watcher's change")
                    self.counts["changes"] += 1

    async def hurt(self, kind):
        cluster = self.cluster
        victim = await cluster.owner(self.dice.choice(list(THINGS)))
        victims = list(cluster.nodes) if kind == "kill all" else [victim]
        if kind == "pause two":
            victims = [name for name in cluster.nodes if name != victim]
        print(time.strftime("%T"), kind, victims)
        for name in victims:
            cluster.signal(name, signal.SIGSTOP if "pause" in kind else signal.SIGTERM if kind == "term" else signal.SIGKILL)
        if "pause" in kind:
            await asyncio.sleep(0.1)
            self.silent_since = time.monotonic() if kind == "pause two" else math.inf
            await asyncio.sleep(self.dice.choice([0.5, 2, 5]))
            self.silent_since = math.inf
            for name in victims:
                cluster.signal(name, signal.SIGCONT)
            return
        await asyncio.sleep(8 if kind == "term" else 1)
        for name in victims:
            cluster.signal(name, signal.SIGKILL)
            if kind == "wipe":
                cluster.wipe(name)
            cluster.start(name)

    async def deploy(self):
        jar = self.dice.choice(list(self.jars))
        command = await self.cluster.begin("deploy", self.jars[jar])
        await asyncio.sleep(self.dice.uniform(1, 8))
        kind = self.dice.choice(["", "interrupt", "kill", "pause", "wipe", "kill all"])
        if kind == "interrupt" and command.returncode is None:
            command.kill()
        elif kind:
            await self.hurt(kind)
        said = (await command.communicate())[0].decode().strip()
        print(time.strftime("%T"), "deploy", jar, kind, command.returncode, said[-200:].splitlines()[-1:])
        await self.cluster.is_whole()
        code, said = await self.cluster.command("deploy", self.jars[jar])
        print(time.strftime("%T"), "repeated", code, said[-200:].splitlines()[-1:])
        self.counts[f"deploy {code}"] += 1
        for name, thing in itertools.product(self.cluster.nodes, ["hot", "call"]) if code == 0 else ():
            status, it = await ask(self.cluster.port(name), "GET", "/t/" + thing)
            if status == 200 and it["jar"] != jar:
                self.breaks(f"old jar: {name} gave {it} after {jar} was deployed")

    async def audit(self, cluster, what):
        async def look(thing):
            status, it = await ask(cluster.port("n1"), "GET", f"/t/{thing}/audit")
            found[thing] = it
            return status == 200 and not it["timers"] and not it["calls"]

        found = {}
        await asyncio.sleep(5)
        for thing in THINGS:
            if not await within(30, lambda: look(thing)):
                self.breaks(f"left over: {what}, {thing} has {found[thing]}")
            await ask(cluster.port("n1"), "POST", f"/t/{thing}/scan")
        await asyncio.sleep(1)
        await look("surprises")
        for surprise in found["surprises"]["surprises"]:
            self.breaks(f"surprise: {what}, {surprise}")
        print(what, {thing: (it["n"], it["fired"]) for thing, it in found.items()})
        return found

    async def play(self):
        await asyncio.start_server(provide, "127.0.0.1", PROVIDER_PORT, backlog=2000)
        jobs = [self.write(thing, query) for thing, (writers, query) in THINGS.items() for _ in range(writers)] + [self.repeat()]
        pairs = list(itertools.product(["hot", "gone"], self.cluster.nodes))
        load = asyncio.gather(*jobs, *(self.crowd(*pair) for pair in pairs))
        watchers = [asyncio.create_task(self.watch(*pair)) for pair in pairs]
        end = time.monotonic() + self.options.seconds
        await asyncio.sleep(10)
        while time.monotonic() < end and not load.done():
            kind = self.dice.choice(self.options.faults.split(","))
            self.counts[kind] += 1
            if kind == "deploy":
                await self.deploy()
            elif kind == "backup":
                folder, floor = f"{self.folder}/backup{next(self.ops)}", dict(self.floor)
                code, said = await self.cluster.command("backup", folder)
                print(time.strftime("%T"), "backup", code, said[-200:])
                self.backup = (folder, floor) if code == 0 else self.backup
            elif kind != "none":
                await self.hurt(kind)
            if not await self.cluster.is_whole():
                self.breaks("not whole a minute after " + kind)
                break
            await asyncio.sleep(self.dice.uniform(2, 6))
        self.runs = False
        await asyncio.wait_for(load, 60)
        for watcher in watchers:
            if watcher.done():
                watcher.result()
        found = await self.audit(self.cluster, "at the end")
        for thing in THINGS:
            self.judge(thing, found[thing]["n"])
        print(dict(sorted(self.counts.items())))
        require(self.broken or (self.counts["read view"] and self.counts["changes"]), "no view was read")
        if self.backup:
            with Cluster(self.folder + "/restored", self.jars["a"], "--restore", self.backup[0], port=23500) as restored:
                found = await self.audit(restored, "after the restore")
            for thing in "hot", "call", "slow":
                if found[thing]["n"] < self.backup[1][thing][1]:
                    self.breaks(f"the backup lacks writes of {thing}")

    def judge(self, thing, n):
        """The confirmed writes, and no others, make up every state that anyone saw."""
        states = {(0, 0): 0}
        for op, _, it in sorted(self.saved[thing], key=lambda done: (done[2]["life"], done[2]["n"])):
            place, before = (it["life"], it["n"]), states.get((it["life"], it["n"] - 1), 0 if it["n"] == 1 else None)
            if place in states or before is None or (before * 31 + op) % 1_000_000_007 != it["sum"]:
                self.breaks(f"history: {thing} at {place} does not follow from the confirmed writes")
            states[place] = it["sum"]
        for place in self.sums[thing].keys() - states.keys():
            self.breaks(f"unsaved: {thing} was seen at {place}")
        if thing != "gone" and n != len(self.saved[thing]):
            self.breaks(f"count: {thing} has {n} writes, and {len(self.saved[thing])} were confirmed")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1, help="fixes the order of the faults")
parser.add_argument("--seconds", type=int, default=100)
parser.add_argument("--faults", default=FAULTS)
parser.add_argument("--heap", default="512m", help="a small one makes rows leave memory sooner")
options, folder = parser.parse_args(), tempfile.mkdtemp()
print("a failed run is kept in", folder)
jars = {name: build(folder, name) for name in "abc"}
with Cluster(folder + "/cluster", jars["a"], "--shards", "12", heap=options.heap) as cluster:
    run = Run(cluster, options, folder, jars)
    asyncio.run(run.play())
print(f"FAIL: {len(run.broken)}" if run.broken else "PASS")
if not run.broken:
    shutil.rmtree(folder)
sys.exit(bool(run.broken))
