#!/usr/bin/env python3
"""720,000 small objects each set one timer for a month ahead, and are never used again. No node may run out of heap, or say that it all but has.

The heap is 160 MB, and one node of three is down, only to keep the run short. --control gives each object a counter in place of the timer.
A connection's changes run one at a time, each behind a commit, so it takes hundreds of connections to make the objects quickly.
It exits with 0 if the promise held, 1 if it broke, and 2 if it cannot tell.
"""
import asyncio
import itertools
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "open/slow"))
from staging.rig import Rig, staged, verdict  # noqa: E402
from staging.versions import jar  # noqa: E402

OBJECTS, CONNECTIONS, BATCH, SECONDS, WATCHED_SECONDS = 720_000, 256, 20, 240, 10
ROUTE = "count" if "--control" in sys.argv else "remind"
APPLICATION = """
static final class Cart {
  final Timers timers;
  final Counter visits;
  Cart(Context self) { timers = self.timers("silence", _ -> self.delete()); visits = self.counter("visits"); }
  Reply remind(Request request) { timers.set("month", Duration.ofDays(30)); return Reply.noContent(); }
  Reply count(Request request) { visits.next(); return Reply.noContent(); }
}
public void define(Definition app) {
  app.type("cart", Cart::new).post("/carts/{id}/remind", Cart::remind).post("/carts/{id}/count", Cart::count);
}
"""
numbers = iter(range(OBJECTS))


async def is_saved(answers: asyncio.StreamReader) -> bool:
    head = await answers.readuntil(b"\r\n\r\n")
    if length := re.search(rb"(?i)content-length: *(\d+)", head):
        await answers.readexactly(int(length[1]))
    return head[9:12] == b"204"


async def make(port: int, until: float) -> int:
    made, link = 0, None
    wanted: list[int] = []
    while time.monotonic() < until and (wanted := wanted + list(itertools.islice(numbers, BATCH - len(wanted)))):
        try:
            answers, requests = link = link or await asyncio.open_connection("127.0.0.1", port)
            requests.write("".join(f"POST /carts/{n:0120}/{ROUTE} HTTP/1.1\r\nHost: x\r\n\r\n" for n in wanted).encode())
            async with asyncio.timeout(15):
                refused = [n for n in wanted if not await is_saved(answers)]
            made, wanted = made + len(wanted) - len(refused), refused
        except (OSError, EOFError):
            link = None
        await asyncio.sleep(0.2 if wanted else 0)
    return made


async def make_all(ports: list[int]) -> int:
    until = time.monotonic() + SECONDS
    return sum(await asyncio.gather(*(make(ports[i % len(ports)], until) for i in range(CONNECTIONS))))


with Rig(jar(APPLICATION), 27180, "--shards", 64, heap="160m") as rig:
    staged(rig.whole(), "the cluster is not well")
    rig.stop("n1")
    began = time.monotonic()
    count = asyncio.run(make_all([rig.port(node) for node in rig.up()]))
    print(f"{count} objects were made in {time.monotonic() - began:.0f} s")
    time.sleep(WATCHED_SECONDS)
    logs = [*Path(rig.dir).glob("*.log"), *Path(rig.dir).glob("logs/*")]
    broken = [f"CRASH: {node} died of {count} idle objects" for node in ("n2", "n3") if node not in rig.up()]
    broken += [f"FULL: {log.name} says that its heap has all but run out" for log in logs if "has all but run out" in log.read_text()]
    staged(broken or count == OBJECTS, "the machine was too slow to make all the objects")
verdict(broken)
