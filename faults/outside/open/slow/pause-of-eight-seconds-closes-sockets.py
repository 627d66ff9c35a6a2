"""A node with 60 quiet sockets is paused for 8 s. The guide closes a socket only "once its node has been paused or cut off for 10 s".

So each must stay open, and work afterwards. With --control the pause lasts 5 s."""

import signal
import time

from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, HALL, Guest

with Rig(lab(**HALL), 27350, "--node-option=--repair-grace=1h") as rig:
    staged(rig.whole(), "the cluster is not whole")
    halls = [f"h{i}" for i in range(150) if rig.where("hall", f"h{i}")["owner"] != "n1"][:60]
    guests = [time.sleep(0.03) or Guest(rig.port("n1"), f"/halls/{it}/live") for it in halls]
    staged(all(it.status == 101 for it in guests), "a guest was refused")
    time.sleep(3)
    rig.tell("n1", signal.SIGSTOP)
    time.sleep(5 if CONTROL else 8)
    rig.tell("n1", signal.SIGCONT)
    woke = time.monotonic()
    staged(rig.ask("n1", "POST", f"/halls/{halls[0]}")[0] == 200 and time.monotonic() - woke < 1, "the node was slow to wake")
    time.sleep(4)
    for it in guests:
        it.say("note", tag="still here")
    within(10, lambda: all(it.messages or it.ended for it in guests))
    closed = [it.ended for it in guests if it.ended or not it.messages]
    print(f"{len(closed)} of {len(guests)} sockets were closed: {set(closed)}")
verdict(
    [f"CLOSED: {len(closed)} of {len(guests)} sockets ended with {closed[0]}, though their node was away for under 9 s"] if closed else []
)
