#!/usr/bin/env python3
"""Turns that write nothing send a socket messages of 1 MB, over links that each carry 600 kB a second.

No link breaks, so unless the owner changes each must come once and in order. It needs tc and aiohttp.
See journal/bugs/a-slow-link-was-taken-for-broken.md.
"""
import asyncio
import contextlib
import subprocess

import aiohttp
from staging.narrows import narrow
from staging.rig import Rig, staged, verdict
from staging.versions import jar

ROUNDS, EACH = 13, 8
HALL = """static final class Hall { Sockets guests;
    Hall(Context self) { guests = self.sockets("guests", (guest, said) -> {
      guests.send(guest, java.nio.ByteBuffer.allocate(1_000_000).putInt(Integer.parseInt(said.text())).array()); }, _ -> {}); } }
  public void define(Definition app) { app.type("hall", Hall::new).socket("/halls/{id}", (hall, _) -> hall.guests.accept()); }"""


async def fetch(guest: aiohttp.ClientWebSocketResponse, numbers: list[int]) -> list[int]:
    came: list[int] = []
    for number in numbers:
        await guest.send_str(str(number))
    with contextlib.suppress(TimeoutError):
        while numbers[-1] not in came:
            message = await asyncio.wait_for(guest.receive(), 30)
            staged(message.type == aiohttp.WSMsgType.BINARY, f"the socket was closed: {message}")
            came.append(int.from_bytes(message.data[:4]))
    return came


async def attack(rig: Rig) -> list[str]:
    broken, judged = [], 0
    entry = next(it for it in rig.nodes if it != rig.where("hall", "h")["owner"])
    async with aiohttp.ClientSession() as web, web.ws_connect(rig.nodes[entry]["http"] + "/halls/h") as guest:
        narrow({rig.port(it) + 2 for it in rig.nodes})
        for first in range(0, ROUNDS * EACH, EACH):
            before, numbers = rig.where("hall", "h"), list(range(first, first + EACH))
            came = await fetch(guest, numbers)
            is_judged = rig.where("hall", "h") == before and before["owner"] != entry
            judged += is_judged
            print(came, "" if is_judged else "(the owner has changed)")
            broken += [f"LOST: of {numbers}, {came} came, and the socket stayed open"] * (is_judged and came != numbers)
    staged(broken or judged > ROUNDS / 2, "the owner changed too often")
    return broken


subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
with Rig(jar(HALL), 21000, heap="1g") as rig:
    staged(rig.whole(), "the cluster is not whole")
    broken = asyncio.run(attack(rig))
verdict(broken)
