"""A room has 6,000 idle sockets on one node, and letting a guest in takes it 5 ms. That node is killed, and its guests connect to the others,
again one to three seconds after each refusal. That is 30 s of work, so after three times as long they must all be back, and the room must hear its guests.

Service returns by itself (docs/running.md), and a queue that stands is kept short (docs/architecture.md).
In the control the same guests come back 100 at a time, as they first came.
"""

import asyncio
import collections
import contextlib
import random
import resource
import sys
import time

from staging.rig import Rig, lab, staged, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
GUESTS, SECONDS = 6000, 100
MORE = """static final class Room { final Sockets guests;
  Room(Context self) { guests = self.sockets("guests", this::echo, _ -> {}); }
  void echo(Socket guest, SocketMessage message) { guests.send(guest, message.text()); }
  Reply join(Request r) { for (long end = System.nanoTime() + 5_000_000; System.nanoTime() < end; ) Thread.onSpinWait(); return guests.accept(); } }"""
DEFINE = 'app.type("room", Room::new).socket("/rooms/{id}/socket", Room::join);'
HANDSHAKE = (
    b"GET /rooms/r/socket HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: "
    b"13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
)
statuses = collections.Counter()


async def enter(ports, door, inside):
    async with door:
        while True:
            out = None
            try:
                into, out = await asyncio.open_connection("127.0.0.1", random.choice(ports))
                out.write(HANDSHAKE)
                status = (await into.readuntil(b"\r\n\r\n"))[9:12].decode()
            except (OSError, asyncio.IncompleteReadError):
                status = "none"
            statuses[status] += 1
            if status == "101":
                return inside.append((into, out))
            if out:
                out.close()
            await asyncio.sleep(random.uniform(1, 3))


async def crowd(ports, door):
    inside, began = [], time.monotonic()
    statuses.clear()
    outside = [asyncio.create_task(enter(ports, door, inside)) for _ in range(GUESTS)]
    while outside and time.monotonic() - began < SECONDS:
        _, outside = await asyncio.wait(outside, timeout=10)
        print(f"after {time.monotonic() - began:3.0f} s, {len(inside)} are in; answers so far: {dict(statuses)}")
    return inside, outside


async def is_heard(into, out):
    out.write(b"\x81\x82\0\0\0\0hi")
    with contextlib.suppress(OSError, asyncio.IncompleteReadError, asyncio.TimeoutError):
        return await asyncio.wait_for(into.readuntil(b"\x81\x02hi"), 15)


async def keep_alive(guests):
    while True:
        for _, out in guests:
            out.is_closing() or out.write(b"\x8a\x80\0\0\0\0")
        await asyncio.sleep(15)


async def story(rig):
    owner = rig.where("room", "r")["owner"]
    doomed = next(n for n in rig.nodes if n != owner)
    resident = []
    await enter([rig.port(owner)], contextlib.nullcontext(), resident)
    _pongs = asyncio.create_task(keep_alive(resident))
    inside, outside = await crowd([rig.port(doomed)], asyncio.Semaphore(100))
    staged(not outside and await is_heard(*resident[0]), "the room does not carry its guests")
    print("killing", doomed)
    rig.stop(doomed)
    for _, out in inside:
        out.close()
    door = asyncio.Semaphore(100) if "--control" in sys.argv else contextlib.nullcontext()
    inside, outside = await crowd([rig.port(n) for n in rig.up()], door)
    broken = [f"HANG: {len(outside)} of {GUESTS} guests are still shut out after {SECONDS} s"] if outside else []
    return broken + ([] if await is_heard(*resident[0]) else ["DEAF: a guest who never left gets no echo in 15 s"])


with Rig(lab(MORE=MORE, DEFINE=DEFINE), 27120, heap="2g") as rig:
    staged(rig.whole(), "the cluster is not well")
    time.sleep(3)
    broken = asyncio.run(story(rig))
verdict(broken)
