#!/usr/bin/env python3
"""Gives one show so many keys that a new owner must read them in parts, and repeats old ones among new ones while it does.

    python3 faults/outside/many-keys.py --seed 1        # from the root of a built checkout, in a network of its own

Each key asks for a seat of its own, or for one that is taken. Its first answer must come again, byte for byte, and a new key must be granted.
Exit: 0 if all held, 1 if a promise broke, 2 if it could not tell.
"""

import argparse
import asyncio
import collections
import json
import random
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path
from typing import Any

LINES, SEATS = 96, 4_000_000


class Crowd:
    def __init__(self, dice: random.Random, ports: list[int]) -> None:
        self.dice, self.ports = dice, ports
        self.requests: list[bytes] = []
        self.answers: dict[int, tuple[int, bytes]] = {}
        self.counts: collections.Counter[str] = collections.Counter()
        self.is_over = False

    def key(self, number: int) -> str:
        """Keys lie evenly, in one long run, and in a few dense clumps."""
        bits = self.dice.getrandbits(128)
        forms = str(uuid.UUID(int=bits)), f"hf-{int(time.time() * 1000)}-{bits:032x}", str(number), f"~~order/{number:040}"
        return self.dice.choice(forms)

    def choose(self) -> int:
        if (count := len(self.requests)) and self.dice.random() < 0.35:
            return self.dice.randrange(self.dice.choice([0, 0, 0, max(0, count - 5000)]), count)
        body = json.dumps({"buyer": f"b{count}", "seats": [0 if count % 10 == 0 else count]})
        head = f"POST /shows/s/holds HTTP/1.1\r\nHost: x\r\nIdempotency-Key: {self.key(count)}\r\nContent-Length: {len(body)}"
        self.requests.append(f"{head}\r\n\r\n{body}".encode())
        return count

    def judge(self, number: int, status: int, body: bytes) -> None:
        self.counts["repeats" if number in self.answers else str(status)] += 1
        if status in (429, 503):
            return
        first = self.answers.setdefault(number, (status, body))
        if first != (status, body) or (status != 201 and (status, number % 10) != (409, 0)):
            self.counts["WRONG"] += 1
            if self.counts["WRONG"] <= 5:
                print("BROKEN", self.requests[number], "first got", first, "and then", status, body)

    async def buy(self) -> None:
        while not self.is_over:
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", self.dice.choice(self.ports))
                try:
                    while not self.is_over:
                        writer.write(self.requests[number := self.choose()])
                        self.judge(number, *await read_answer(reader))
                finally:
                    writer.close()
            except (OSError, EOFError):
                await asyncio.sleep(0.2)

    async def ask(self, port: int, line: str, body: str = "") -> Any:
        for _ in range(100):
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                writer.write(f"{line} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
                status, answer = await read_answer(reader)
                writer.close()
                if status < 300:
                    return json.loads(answer)
            except (OSError, EOFError):
                pass
            await asyncio.sleep(0.5)
        raise TimeoutError(line)

    async def count_lost(self) -> int:
        """Returns how many granted holds the show lacks, or has for another buyer."""
        buyers, after = {}, 0
        while page := (await self.ask(self.ports[0], f"GET /shows/s/holds?limit=10000&after={after}"))["holds"]:
            buyers.update({it["hold"]: it["buyer"] for it in page})
            after = page[-1]["heldAt"]
        granted = ((number, json.loads(body)["hold"]) for number, (status, body) in self.answers.items() if status == 201)
        return sum(buyers.get(hold) != f"b{number}" for number, hold in granted)


async def read_answer(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    head = await reader.readuntil(b"\r\n\r\n")
    return int(head[9:12]), await reader.readexactly(int(head.lower().partition(b"content-length:")[2].split(b"\r")[0]))


async def run(options: argparse.Namespace, nodes: dict[str, Any], running: dict[str, subprocess.Popen[bytes]]) -> int:
    dice = random.Random(options.seed)
    crowd = Crowd(random.Random(dice.random()), [int(it["http"].rsplit(":", 1)[1]) for it in nodes.values()])
    await crowd.ask(crowd.ports[0], "PUT /shows/s", json.dumps({"seats": SEATS, "holdMillis": 86_400_000}))
    tasks = [asyncio.create_task(crowd.buy()) for _ in range(LINES)]
    await asyncio.sleep(20)
    for _ in range(options.faults):
        owner = (await crowd.ask(crowd.ports[0] + 1, "GET /objects/show/s"))["owner"]
        running[owner].send_signal(how := dice.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP]))
        print(how.name, owner, "after", len(crowd.requests), "keys", flush=True)
        if how == signal.SIGSTOP:
            await asyncio.sleep(4)
            running[owner].send_signal(signal.SIGCONT)
        else:
            await asyncio.to_thread(running[owner].wait)
            running[owner] = start(nodes[owner])
        await asyncio.sleep(dice.uniform(6, 14))
    crowd.is_over = True
    await asyncio.gather(*tasks)
    lost = await crowd.count_lost()
    print(dict(crowd.counts), f"and {lost} granted holds are lost")
    return 1 if lost or crowd.counts["WRONG"] else 0 if crowd.counts["repeats"] else 2


def start(node: Any) -> subprocess.Popen[bytes]:
    with open(node["data"] + ".log", "a") as log:
        return subprocess.Popen(node["command"], stdout=log, stderr=log)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=8)
    parser.add_argument("--heap", default="512m", help="a small one makes keys and filters leave memory sooner")
    parser.add_argument("--server", default="./holdfast", help="a planted server's script, say")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        flags = f"--dir={folder} --nodes=3 --shards=3 --heap={options.heap} --payments=off --node-option=--rehearsal=0s".split()
        with subprocess.Popen([options.server, "cluster", *flags], stdout=subprocess.DEVNULL) as launcher:
            while not (file := Path(folder, "cluster.json")).exists() and launcher.poll() is None:
                time.sleep(0.2)
            processes = json.loads(file.read_text())
            launcher.terminate()
        nodes = {it["name"]: it for it in processes["nodes"]}
        running = {it["name"]: start(it) for it in [*processes["coordinators"], *nodes.values()]}
        try:
            return asyncio.run(run(options, nodes, running))
        finally:
            for process in running.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        sys.exit(main())
    except (OSError, KeyError) as why:
        print("COULD NOT TELL:", repr(why))
        sys.exit(2)
