"""A member opens watches and sockets with the request line `GET http://host/private/... HTTP/1.1`, which HTTP allows and the node takes.
Then the token is revoked.

Authenticator: a watcher is asked about "with the same request every 30 to 60 seconds, so a caller who is no longer known loses the watch".
The authenticator lets visitors in, except under /private/. With --control the request line has the path alone."""

import time

from staging.guarding import CLUB, Secret, knows
from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL, Guest

secret, origin = Secret("one=first two=second"), "" if CONTROL else "http://x"
with Rig(lab(**CLUB), 27610, *secret.flags, heap="256m") as rig:
    staged(rig.whole(), "the cluster is not whole")
    revoked = {
        (n, kind): Guest(rig.port(n), f"{origin}/private/a/{kind}", "Cookie: token=one\r\n")
        for n in rig.nodes
        for kind in ("board", "desk")
    }
    good = Guest(rig.port("n1"), "/private/a/board?token=two")
    if all(it.status == 400 for it in revoked.values()):
        verdict([])
    staged(all(it.status == 101 for it in [good, *revoked.values()]), "a member was refused")
    staged(Guest(rig.port("n1"), f"{origin}/private/a/board", "Cookie: token=none\r\n").status == 401, "a stranger was let in")
    secret.set("two=second")
    staged(within(20, lambda: knows(rig, "one") == {401}), "the token was not revoked")
    began = time.monotonic()
    within(135, lambda: all(it.ended for it in revoked.values()))
    staged(rig.ask("n1", "POST", "/clubs/a?token=two", {"text": "for members"})[0] == 200, "a member cannot write")
    staged(within(10, lambda: any("for members" in it for it in good.messages)), "a sound watch heard nothing")
    time.sleep(2)
    bad = [
        f"OPEN: {time.monotonic() - began:.0f} s after its token was revoked, the {kind} on {n} is open, and was sent {it.messages[-1]}"
        for (n, kind), it in revoked.items()
        if not it.ended
    ]
verdict(bad)
