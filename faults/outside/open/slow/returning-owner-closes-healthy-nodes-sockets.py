"""A kiosk's owner is cut off from the other four nodes for 12 s, while one of its followers is down, so nobody can take over.
Sockets on the two nodes that have no copy of the kiosk, and that were never hurt, must stay open.

The guide: a socket is closed only "after 20 s without a majority (1013), or once its node has been paused or cut off for 10 s (1001)".
The control pauses the owner for the same time instead.
"""

import signal
import time

from staging.kiosk import CONTROL, Kiosks
from staging.lib import watch
from staging.rig import Wires, staged, verdict

wires = Wires(28900, 5)
with Kiosks(*Wires.FLAGS, nodes=5) as rig:
    wires.rig, where = rig, rig.where("kiosk", "k")
    owner, follower = where["owner"], next(n for n in where["replicas"] if n != where["owner"])
    links = {n: watch(rig.port(n), f"/kiosks/k/live/{n}") for n in rig.nodes if n not in where["replicas"]}
    staged(all("101" in said for _, said in links.values()), "a socket was refused")
    rig.stop(follower)
    time.sleep(2)
    staged(rig.owner("k") == owner, "the kiosk moved")
    began = time.monotonic()
    rig.freeze(owner) if CONTROL else wires.cut.add(owner)
    time.sleep(12)
    rig.tell(owner, signal.SIGCONT)
    wires.cut.clear()
    for n in links:
        rig.change(n, "GET", "/kiosks/k")
    outage = time.monotonic() - began
    staged(outage < 17, f"the outage took {outage:.0f} s")
    time.sleep(6)
    broken = []
    for n, (link, _) in links.items():
        link.settimeout(0.5)
        try:
            frames = link.recv(4096).replace(b"\x89\x00", b"")
        except TimeoutError:
            frames = b""
        if frames[:1] == b"\x88":
            broken.append(
                f"CLOSED: after an outage of {outage:.0f} s, the socket on {n} got {int.from_bytes(frames[2:4], 'big')}: {frames[4:].decode()}"
            )
    broken += [f"REPORTED: the kiosk was told that the socket on {it['name']} had closed" for it in rig.remarks("k", "closed")]
verdict(broken)
