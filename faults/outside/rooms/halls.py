#!/usr/bin/env python3
"""Has guests send large saved messages, and watchers follow slow folds through bursts, while single links come and go and owners change.

Every message must come once and in order, every view must be right, and nobody at an unhurt node may be closed.
Run it from the root of a built checkout, as root. It needs aiohttp.
"""
import argparse
import asyncio
import itertools
import json
import random
import signal
import time
from collections import Counter

import aiohttp
from premises import Premises, isolate, premises
from staging.rig import verdict
from staging.versions import jar

HALL = """record Sum(long n, long total) {}
  record Step(long n, long micros) {}
  static Sum fold(Sum sum, Step step) {
    for (long end = System.nanoTime() + step.micros() * 1000; System.nanoTime() < end; ) java.util.concurrent.locks.LockSupport.parkNanos(200_000);
    return new Sum(sum.n() + 1, sum.total() + step.n()); }
  static final Feed<Sum, Step> FEED = Feed.json("feed", Sum.class, Step.class, App::fold);
  static final class Hall { Sockets guests; Counter posts, steps; Publisher<Step> feed;
    Hall(Context self) { posts = self.counter("posts"); steps = self.counter("steps");
      feed = self.publisher(FEED, () -> true, () -> new Sum(steps.get(), steps.get() * (steps.get() + 1) / 2));
      guests = self.sockets("guests", (guest, said) -> {
        String[] words = said.text().split(" ");
        guests.sendToAll(posts.next() + " " + words[0] + " " + words[1] + " " + "x".repeat(Integer.parseInt(words[2]))); }, _ -> {}); }
    Reply step(Request r) {
      for (long left = r.query("steps", 1, 1, 50_000); left > 0; left--) feed.publish(new Step(steps.next(), r.query("micros", 0, 0, 9_000_000)));
      return Reply.ok(steps.get()); } }
  public void define(Definition app) { app.setting("provider");
    app.type("hall", Hall::new).socket("/halls/{id}/socket", (hall, _) -> hall.guests.accept()).post("/halls/{id}", Hall::step)
      .watch("/halls/{id}/feed", FEED); }"""
HALLS = ["a", "b", "c"]
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=100)
parser.add_argument("--faults", default="link,link,one way,reset,pause")
parser.add_argument("--nodes", type=int, default=3)
options = parser.parse_args()
broken: list[str] = []
counts: Counter[str] = Counter()
confirmed = dict.fromkeys(HALLS, 0)
behind: dict[str, str] = {}


def say(*words: object) -> None:
    print(time.strftime("%T"), *words)


async def visit(http: aiohttp.ClientSession, url: str, name: str, end: float) -> None:
    async with http.ws_connect(url) as socket:
        sent, heard, last = 0, 0, 0

        async def speak() -> None:
            nonlocal sent
            while time.monotonic() < end:
                if sent - heard < 4:
                    sent += 1
                    behind[name] = f"{name} has heard {heard} of its {sent}"
                    size = random.choice([0, 0, 0, 100, 100, 50_000, 50_000, 900_000])
                    await socket.send_str(f"{name} {sent} {size} " + "y" * random.choice([0, 0, 0, 200_000]))
                await asyncio.sleep(random.uniform(0, 0.8))

        speaker = asyncio.create_task(speak())
        async for message in socket:
            number, speaker_name, turn, _ = message.data.split(" ")
            counts["messages"] += 1
            broken.extend([f"ORDER: {name} got {number} after {last}"] * (last > 0 and int(number) != last + 1))
            last = int(number)
            if speaker_name == name:
                broken.extend([f"ONCE: {name} heard its {turn} after {heard}"] * (int(turn) != heard + 1))
                heard = int(turn)
                if heard == sent:
                    behind.pop(name, None)
        speaker.cancel()
        broken.append(f"CLOSED: {time.strftime('%T')} {name} with {socket.close_code}")


async def watch(http: aiohttp.ClientSession, url: str, hall: str, name: str, is_joiner: bool) -> None:
    version = confirmed[hall]
    async with http.ws_connect(url) as socket:
        async for message in socket:
            it = json.loads(message.data)
            new = it["version"]
            counts["views" if "view" in it else "changes"] += 1
            if "view" in it:
                is_right = new >= version and it["view"] == {"n": new, "total": new * (new + 1) // 2}
            else:
                is_right = it["from"] == version and [step["n"] for step in it["changes"]] == list(range(version + 1, new + 1))
            broken.extend([f"WRONG: {name} at {version} got {message.data[:200]}"] * (not is_right))
            version = new
            if is_joiner:
                return
            versions[hall, name] = version
        broken.append(f"CLOSED: {time.strftime('%T')} {name} with {socket.close_code}")


async def join(http: aiohttp.ClientSession, urls: list[str], end: float) -> None:
    while time.monotonic() < end:
        hall, began = random.choice(HALLS), time.monotonic()
        try:
            await watch(http, f"{random.choice(urls)}/halls/{hall}/feed", hall, "joiner", True)
        except aiohttp.WSServerHandshakeError as refusal:
            counts[f"joiner {refusal.status}"] += 1
        counts["longest join"] = max(counts["longest join"], int(time.monotonic() - began))
        await asyncio.sleep(0.3)


async def step(http: aiohttp.ClientSession, urls: list[str], hall: str, end: float) -> None:
    while time.monotonic() < end:
        steps, micros = random.choice([(1, 0), (50, 0), (500, 1000), (5000, 1000), (20, 50_000), (4, 400_000), (1, 1_200_000)])
        async with http.post(f"{random.choice(urls)}/halls/{hall}?steps={steps}&micros={micros}") as answer:
            if answer.status == 200:
                confirmed[hall] = max(confirmed[hall], int(await answer.text()))
        await asyncio.sleep(random.choice([0.05, 0.3, 2]))


def rage(it: Premises, end: float) -> None:
    dice = random.Random(options.seed)
    while time.monotonic() < end:
        time.sleep(dice.choice([0.2, 0.6, 1.5, 3]))
        (one, other), fault, seconds = dice.sample(it.nodes, 2), dice.choice(options.faults.split(",")), dice.choice([0.3, 0.7, 1.5, 4])
        say(fault, one, other, seconds)
        if fault == "pause":
            it.cluster.pause(one)
            time.sleep(seconds)
            it.cluster.tell(signal.SIGCONT, one)
        elif fault != "none":
            it.cluster.cut("halls", [(one, other), (other, one)][: 1 if fault == "one way" else 2], "reject with tcp reset" if fault == "reset" else "drop")
            time.sleep(seconds)
            it.cluster.cut("halls")


async def main(it: Premises) -> None:
    urls, end = it.urls(), time.monotonic() + options.seconds
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        stays = []
        for hall, (node, url) in itertools.product(HALLS, zip(it.nodes, urls)):
            stays.append(asyncio.create_task(visit(http, f"{url}/halls/{hall}/socket", f"guest-{hall}-{node}", end)))
            stays.append(asyncio.create_task(watch(http, f"{url}/halls/{hall}/feed", hall, f"watcher-{hall}-{node}", False)))
        await asyncio.sleep(3)
        await asyncio.gather(asyncio.to_thread(rage, it, end), join(http, urls, end), *(step(http, urls, hall, end) for hall in HALLS))
        await asyncio.sleep(20)
        broken.extend(f"UNHEARD: {each}" for each in behind.values())
        broken.extend(f"BEHIND: {name} at {at} of {confirmed[hall]}" for (hall, name), at in versions.items() if at < confirmed[hall])
        for stay in stays:
            if not stay.cancel():
                stay.result()
        say(dict(counts), confirmed)


versions: dict[tuple[str, str], int] = {}
isolate()
with premises(nodes=options.nodes, jar=jar(HALL)) as premise:
    asyncio.run(main(premise))
verdict(broken)
