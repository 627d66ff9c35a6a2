"""Twice a second, a guest on the owner's node posts ten pictures of 500 kB, in turns that write and send each to all. No node is hurt.

One guest on each other node listens, as fast as loopback goes. The guide closes a socket with 1001 only once its node has been paused or cut off,
and slows a client that sends too fast. So both listeners must stay open, and get every picture. With --control it posts two at a time."""

import time

from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, HALL, Guest


class Listener(Guest):
    def heard(s, message):
        s.messages.append(len(message))


bad, burst = [], 2 if CONTROL else 10
with Rig(lab(**HALL), 27420, heap="2g") as rig:
    staged(rig.whole(), "the cluster is not whole")
    place = rig.where("hall", "album")
    guests = {n: Listener(rig.port(n), "/halls/album/live") for n in rig.nodes}
    staged(all(it.status == 101 for it in guests.values()), "a guest was refused")
    for _ in range(40):
        for _ in range(burst):
            guests[place["owner"]].say("post", bytes=500_000)
        time.sleep(0.5)
    within(120, lambda: all(it.ended or len(it.messages) == 40 * burst for it in guests.values()))
    staged(rig.where("hall", "album") == place and len(rig.up()) == 3, "the owner changed")
    for n, it in guests.items():
        print(f"through {n}: {len(it.messages)} pictures, and then {it.ended}")
        if it.ended or len(it.messages) != 40 * burst:
            bad.append(
                f"CLOSED: with no fault, a listener on {n} got {len(it.messages)} of {40 * burst} saved messages, and then {it.ended}"
            )
verdict(bad)
