"""The token of three two-way sockets expires. docs/security.md: open WebSockets are checked again, "and closed with 1008 if that fails".

A client tells a revoked login from a dead node by that code. A socket whose token is good must stay. With --control no token expires."""

import time

from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, HALL, Guest

DOOR = 'app.authenticator(knock -> knock.query("until").filter(it -> Long.parseLong(it) > System.currentTimeMillis()).map(_ -> "member"));'
with Rig(lab(MORE=HALL["MORE"], DEFINE=HALL["DEFINE"] + DOOR), 27220) as rig:
    staged(rig.whole(), "the cluster is not whole")

    def enter(n, seconds):
        return Guest(rig.port(n), f"/halls/a/live?until={int(1000 * (time.time() + seconds))}")

    brief, good = [enter(n, 900 if CONTROL else 10) for n in rig.nodes], enter("n1", 900)
    staged(all(it.status == 101 for it in brief + [good]), "a guest was refused")
    within(70 if CONTROL else 130, lambda: all(it.ended for it in brief))
    ends, stayed = [it.ended for it in brief], not good.ended
print(ends)
verdict(
    [
        f"CODE: a socket whose token had {'not ' * CONTROL}expired ended with {it}"
        for it in ends
        if (it and it[0]) != (None if CONTROL else 1008)
    ]
    + ([] if stayed else ["GOOD: a socket with a good token was closed"])
)
