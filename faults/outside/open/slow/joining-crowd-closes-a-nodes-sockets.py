"""The example Documents has a document of 500 kB, which it sends to each editor who joins. 300 editors open it at once, through a node that does
not own it. There is no fault, and everybody reads at once all that they are sent. Nobody who has been let in may be closed, least of all
one who was there before.

docs/guide.md closes a socket after 20 s without a majority, once its node has been paused or cut off for 10 s, or if its client does not read.
A fix may delay or refuse handshakes. In the control the editors come one at a time.
"""

import asyncio
import collections
import glob
import os
import random
import shutil
import struct
import subprocess
import sys
import time

from staging.lib import scratch
from staging.rig import JDK, Rig, javac, staged, verdict

EDITORS, BYTES, SECONDS = 300, 500_000, 25
HANDSHAKE = (
    b"GET /documents/d HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: "
    b"13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)
inside, closes = {}, []


def documents():
    folder = scratch()
    shutil.copytree("examples/documents/src/main/resources", folder / "out")
    javac(
        folder / "out",
        "api/target/*:api/target/classes:server/target/lib/*",
        *glob.glob("examples/documents/src/main/java/**/*.java", recursive=True),
    )
    subprocess.run([f"{JDK}/jar", "cf", folder / "documents.jar", "-C", folder / "out", "."], check=True)
    return str(folder / "documents.jar")


async def read_until_closed(into, out):
    while True:
        kind, length = await into.readexactly(2)
        if length >= 126:
            length = int.from_bytes(await into.readexactly(2 if length == 126 else 8), "big")
        payload = await into.readexactly(length)
        if kind == 0x89:
            out.write(b"\x8a\x80\0\0\0\0")
        if kind == 0x88:
            return f"{int.from_bytes(payload[:2], 'big')} {payload[2:].decode()}"


async def edit(name, port, door):
    """Stays connected, and comes back about a second after each refusal or close."""
    while True:
        async with door:
            into, out = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
            out.write(HANDSHAKE)
            accepted = b" 101 " in (await into.readuntil(b"\r\n\r\n"))[:13]
        if accepted:
            inside[name] = out
            try:
                closes.append((name, await read_until_closed(into, out)))
            except (OSError, asyncio.IncompleteReadError):
                closes.append((name, "dropped"))
            del inside[name]
        out.close()
        await asyncio.sleep(random.uniform(0.5, 1.5))


async def story(port):
    door = asyncio.Semaphore(1 if "--control" in sys.argv else EDITORS)
    editors = [asyncio.create_task(edit("author", port, door))]
    await asyncio.sleep(3)
    staged(inside, "the author was not let in")["author"].write(
        b"\x82" + struct.pack("!BQ", 255, BYTES) + bytes(4) + b"\0\2" + os.urandom(BYTES - 2)
    )
    await asyncio.sleep(2)
    editors += [asyncio.create_task(edit(i, port, door)) for i in range(EDITORS)]
    for second in range(5, SECONDS + 1, 5):
        await asyncio.sleep(5)
        print(f"after {second} s, {len(inside)} are in, and {len(closes)} have been closed")


with Rig(documents(), 27140, heap="2g") as rig:
    staged(rig.whole(), "the cluster is not well")
    time.sleep(3)
    before = rig.where("document", "d")
    asyncio.run(story(rig.port(next(n for n in rig.nodes if n != before["owner"]))))
    print("closes:", dict(collections.Counter(why for _, why in closes)))
    staged(len(rig.up()) == 3 and rig.where("document", "d")["epoch"] == before["epoch"], "the document's owner changed")
sent_away = sum(why.startswith("1001") for _, why in closes)
verdict(
    [f"CLOSED: the author, who only waited, got {why}" for name, why in closes if name == "author"]
    + [f"SENT AWAY: {sent_away} sockets of an unhurt node were closed with 1001"] * bool(sent_away)
)
