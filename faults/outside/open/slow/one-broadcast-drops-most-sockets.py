"""A node with the default heap has 1,000 sockets of one hall, whose clients read steadily at 200 kB a second. The hall sends all of them one message of 500 kB.

Sockets: "A message may have 1 MiB", and only a client "that has 8 MiB left to read is disconnected". The node holds that message once,
so its memory is not short. Every guest must get it. With --control it has 20 kB."""

import collections
import resource

from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, HALL, Guest

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Rig(lab(**HALL), 27370, heap="2g") as rig:
    staged(rig.whole(), "the cluster is not whole")
    guests = [Guest(rig.port("n1"), "/halls/lecture/live", pace=200_000) for _ in range(1000)]
    staged(all(it.status == 101 for it in guests), "a guest was refused")
    guests[0].say("show", bytes=20_000 if CONTROL else 500_000)
    within(40, lambda: all(it.messages or it.ended for it in guests))
    missed = [it.ended for it in guests if it.ended or not it.messages]
    print(f"{1000 - len(missed)} guests got it. The others: {collections.Counter(missed)}")
verdict([f"DROPPED: one broadcast ended {len(missed)} of 1,000 sockets, with {missed[0]}"] if missed else [])
