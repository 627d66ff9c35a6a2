#!/usr/bin/env python3
"""A jar that had no traffic in its trial must go back if its authenticator then fails for everybody.

The control's authenticator is sound. See journal/bugs/a-deploy-passed-a-jar-that-always-fails.md.
"""
from staging.rig import staged, verdict
from staging.shops import CONTROL, THROW, Shops, shop

GUARD = 'app.authenticator(knock -> { /*ASK*/ return Optional.of("anybody"); });'

with Shops(shop("a", DEFINE=GUARD)) as rig:
    staged(rig.whole() and rig.deploy(shop("b", DEFINE=GUARD, ASK="" if CONTROL else THROW)) == 0, "the quiet deploy did not pass")
    stays = not rig.ever_writes()
verdict(["STAYS: no request to the jar has ever succeeded, and it has not gone back"] * stays)
