#!/usr/bin/env python3
"""Malformed tokens must not undo the deploy of an unproved jar whose sound authenticator throws at them.

With --bare both jars also throw at a request that has no token, which is what the stranger then sends.
See journal/bugs/a-deploy-passed-a-jar-that-always-fails.md.
"""
import sys
import time

from staging.rig import staged, verdict
from staging.shops import Shops, shop

BARE = "--bare" in sys.argv
GUARD = 'app.authenticator(knock -> knock.header("Token")%s.map(it -> "user" + Integer.parseInt(it)));'
DEFINE = GUARD % ('.or(() -> { throw new IllegalStateException("no token"); })' if BARE else "")

with Shops(shop("a", DEFINE=DEFINE)) as rig:
    staged(rig.whole() and rig.deploy(shop("b", DEFINE=DEFINE)) == 0, "the quiet deploy did not pass")
    for node in list(rig.nodes) * 10:
        staged(rig.ask(node, "GET", "/tills/t", headers={} if BARE else {"Token": "x"})[0] == 500, "the authenticator did not throw")
    time.sleep(10)
    status, seen = rig.ask("n1", "GET", "/tills/t", headers={"Token": "7"})
    staged(status == 200, "a sound token was refused")
verdict(["UNDONE: a stranger has brought back the jar before"] * (seen["jar"] != "b"))
