"""The authenticator calls whoever has no good token "visitor", as one must if some routes are public, and the socket's handler refuses visitors.
A member opens sockets, and the token is revoked. The sockets must not go on writing in the member's name.

docs/security.md: nobody can "pass for another caller"; "A handler reads request.caller(), and decides what that caller may do. Open WebSockets are checked
again every minute". With --control the sockets are under /private/, where the authenticator itself refuses visitors."""

import time

from staging.guarding import CLUB, Secret, knows
from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, Guest, frame

secret, path = Secret("one=first two=second"), "/private/a/desk" if CONTROL else "/clubs/a/desk"
with Rig(lab(**CLUB), 27630, *secret.flags, heap="256m") as rig:
    staged(rig.whole(), "the cluster is not whole")
    revoked, good = {n: Guest(rig.port(n), path + "?token=one") for n in rig.nodes}, Guest(rig.port("n1"), path + "?token=two")
    staged(all(it.status == 101 for it in [good, *revoked.values()]), "a member was refused")
    secret.set("two=second")
    staged(within(20, lambda: knows(rig, "one") == {401}), "the token was not revoked")
    staged(Guest(rig.port("n1"), path + "?token=one").status in (401, 403), "the revoked token opens a new socket")
    began, bad = time.monotonic(), []
    within(135, lambda: all(it.ended for it in revoked.values()))
    for n, it in revoked.items():
        it.write(frame(1, n.encode()))
        time.sleep(1)
        if (last := rig.get("/clubs/a")["last"])["text"] == n:
            bad.append(f"WRITE: {time.monotonic() - began:.0f} s after its token was revoked, a socket saved {last}")
    if good.ended:
        bad.append(f"GOOD: a socket with a good token ended with {good.ended}")
verdict(bad)
