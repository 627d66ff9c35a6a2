#!/usr/bin/env python3
"""A node that is starved of CPU and flooded must still answer or refuse new connections, within a client's 15 s.

See journal/bugs/a-flood-kept-newcomers-waiting.md. It needs two cores.
"""
import asyncio
import os
import re
import subprocess
import sys
import time

from staging.rig import Rig, staged, verdict
from staging.versions import jar

REGULARS, NEWCOMERS, SPINNERS, PATIENCE_SECONDS = 2000, 1000, 12, 15
APPLICATION = 'public void define(Definition app) { app.type("thing", _ -> new Object()).get("/things/{id}", (_, _) -> Reply.ok(1)); }'
Link = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def ask(link: Link) -> None:
    link[1].write(b"GET /no/route HTTP/1.1\r\nHost: x\r\n\r\n")
    length = re.search(rb"(?i)content-length: *(\d+)", await link[0].readuntil(b"\r\n\r\n"))
    await link[0].readexactly(int(length[1]) if length else 0)


async def flood(link: Link) -> None:
    while True:
        await ask(link)


async def first_wait(port: int) -> float | None:
    began = time.monotonic()
    try:
        async with asyncio.timeout(PATIENCE_SECONDS):
            await ask(await asyncio.open_connection("127.0.0.1", port))
    except (OSError, EOFError):
        return None
    return time.monotonic() - began


async def waits_in_a_flood(rig: Rig) -> list[float | None]:
    links = [await asyncio.open_connection("127.0.0.1", rig.port("n1")) for _ in range(REGULARS)]
    await asyncio.gather(*map(ask, links))
    *others, starved = sorted(os.sched_getaffinity(0))
    staged(others, "it has only one core")
    os.sched_setaffinity(0, others)
    subprocess.run(["taskset", "-apc", str(starved), str(rig.nodes["n1"]["pid"])], capture_output=True)
    for _ in range(SPINNERS):
        rig.extra.append(subprocess.Popen(["taskset", "-c", str(starved), sys.executable, "-c", "while True: pass"]))
    floods = [asyncio.create_task(flood(it)) for it in links]
    await asyncio.sleep(3)
    waits = await asyncio.gather(*(first_wait(rig.port("n1")) for _ in range(NEWCOMERS)))
    staged(not any(it.done() for it in floods), "the flood lost a connection")
    return waits


with Rig(jar(APPLICATION), 21400, heap="512m") as cluster:
    answered = [it for it in asyncio.run(waits_in_a_flood(cluster)) if it is not None]
print(f"{len(answered)} of {NEWCOMERS} new connections were answered, the last after {max(answered, default=0):.1f} s")
verdict([f"UNANSWERED: {NEWCOMERS - len(answered)} got nothing in {PATIENCE_SECONDS} s"] * (len(answered) < NEWCOMERS))
