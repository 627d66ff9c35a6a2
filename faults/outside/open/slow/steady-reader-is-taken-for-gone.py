"""A turn that writes sends a socket 30 messages of 100 kB. Its client reads steadily, at 30 kB a second, and answers every ping that it comes to.

Only a client with 8 MiB left to read, or "one that does not read", may be dropped (Sockets, guide). So it must get all 30, and stay open.
With --control it also sends a pong of its own every ten seconds."""

from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, HALL, Guest, frame

bad = []
with Rig(lab(**HALL), 27140, heap="1g") as rig:
    staged(rig.whole(), "the cluster is not whole")
    guests = {n: Guest(rig.port(n), f"/halls/{n}/live", pace=30_000) for n in rig.nodes}
    for it in guests.values():
        staged(it.status == 101, "a guest was refused")
        it.say("last", count=30, bytes=100_000)
    for _ in range(14):
        if within(10, lambda: all(it.ended or len(it.messages) == 30 for it in guests.values())):
            break
        for it in guests.values():
            CONTROL and it.write(frame(10, b""))
    for n, it in guests.items():
        print(f"through {n}: {len(it.messages)} messages, and then {it.ended}")
        if len(it.messages) != 30 or it.ended:
            bad.append(f"DROPPED: a client of {n} that kept reading got {len(it.messages)} of 30 messages, and the close {it.ended}")
verdict(bad)
