#!/usr/bin/env python3
"""Turns send a socket messages of 1 MB, over links that each carry 600 kB a second. First they write nothing, and all links are slow.
Then they write, and only the links of the socket's node are.

No link breaks, so the owner must stay, and little may be sent twice. It needs tc and aiohttp.
See journal/bugs/large-messages-changed-ways-without-end.md.
"""
import asyncio
import subprocess
import time

import aiohttp
from staging.narrows import carried_bytes, narrow
from staging.rig import Rig, staged, verdict
from staging.versions import jar

SPARE = 1.3  # for headers, heartbeats and an occasional repeat
HALL = """static final class Hall { Sockets guests; Counter posts;
    Hall(Context self) { posts = self.counter("posts"); guests = self.sockets("guests", (guest, said) -> {
      if (said.text().startsWith("+")) posts.next();
      guests.send(guest, java.nio.ByteBuffer.allocate(1_000_000).putInt(Integer.parseInt(said.text())).array()); }, _ -> {}); } }
  public void define(Definition app) { app.type("hall", Hall::new).socket("/halls/{id}", (hall, _) -> hall.guests.accept()); }"""


async def fetch(guest: aiohttp.ClientWebSocketResponse, mark: str, count: int) -> bool:
    """Returns whether all came, in order."""
    for number in range(count):
        await guest.send_str(f"{mark}{number}")
    for number in range(count):
        try:
            message = await asyncio.wait_for(guest.receive(), 40)
        except TimeoutError:
            return False
        if message.type != aiohttp.WSMsgType.BINARY or int.from_bytes(message.data[:4]) != number:
            return False
    return True


async def attack(rig: Rig) -> list[str]:
    broken = []
    entry = next(it for it in rig.nodes if it != rig.where("hall", "h")["owner"])
    async with aiohttp.ClientSession() as web, web.ws_connect(rig.nodes[entry]["http"] + "/halls/h") as guest:
        # The socket's node is a follower, so it also gets a saved message in the log.
        for kind, mark, rounds, each, copies, pid in ("unsaved", "", 6, 6, 1, None), ("saved", "+", 1, 30, 2, rig.nodes[entry]["pid"]):
            narrow({rig.port(it) + 2 for it in rig.nodes}, pid)
            before, carried, began = rig.where("hall", "h"), carried_bytes(), time.monotonic()
            came = all([await fetch(guest, mark, each) for _ in range(rounds)])
            times = (carried_bytes() - carried) / (rounds * each * copies * 1e6)
            after = rig.where("hall", "h")
            print(f"{rounds * each} {kind} messages took {time.monotonic() - began:.0f} s, and {times:.2f} times the bytes that they need. {before} -> {after}")
            broken += [f"{kind} messages did not all come"] * (not came)
            broken += [f"{kind} messages were sent {times:.1f} times"] * (times > SPARE)
            broken += [f"{kind} messages got their owner replaced"] * (after != before)
    return broken


subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
with Rig(jar(HALL), 21100, heap="1g") as rig:
    staged(rig.whole(), "the cluster is not whole")
    broken = asyncio.run(attack(rig))
verdict(broken)
