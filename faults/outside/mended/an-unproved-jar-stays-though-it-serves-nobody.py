#!/usr/bin/env python3
"""A jar that had no traffic in its trial must go back if its writes hang.

With --restart they throw instead, and all nodes are first restarted in turn.
See journal/bugs/a-deploy-passed-a-jar-that-always-fails.md.
"""
import signal
import sys

from staging.rig import staged, verdict
from staging.shops import THROW, Shops, shop

restarts = "--restart" in sys.argv
with Shops(shop("a")) as rig:
    staged(rig.whole() and rig.deploy(shop("bad", ADD=THROW if restarts else "nap(600_000);")) == 0, "the quiet deploy did not pass")
    for node in rig.nodes if restarts else ():
        rig.stop(node, signal.SIGTERM)
        rig.restart(node)
        staged(rig.whole(), node + " did not come back")
    stays = not rig.ever_writes()
verdict(["STAYS: no request to the jar has ever succeeded, and it has not gone back"] * stays)
