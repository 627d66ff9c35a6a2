#!/usr/bin/env python3
"""A jar that had no traffic in its trial must go back if its authenticator then throws at every token, though it refuses those who have none.

The control's authenticator is sound. See journal/bugs/a-deploy-passed-a-jar-that-always-fails.md.
"""
from staging.rig import staged, verdict, within
from staging.shops import CONTROL, THROW, Shops, shop

GUARD = 'app.authenticator(knock -> knock.header("Token").map(it -> { /*ASK*/ return it; }));'

with Shops(shop("a", DEFINE=GUARD)) as rig:
    staged(rig.whole() and rig.deploy(shop("b", DEFINE=GUARD, ASK="" if CONTROL else THROW)) == 0, "the quiet deploy did not pass")
    stays = not within(30, lambda: rig.ask("n1", "GET", "/tills/t", headers={"Token": "ann"})[0] == 200, 0.3)
verdict(["STAYS: no request to the jar has ever succeeded, and it has not gone back"] * stays)
