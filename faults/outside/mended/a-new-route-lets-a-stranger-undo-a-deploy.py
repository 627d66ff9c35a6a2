#!/usr/bin/env python3
"""A stranger must not undo the deploy of a jar whose authenticator is the same as that of the jar before.

In both jars anybody may read, and a change without a token makes the authenticator throw. The second jar adds a DELETE route,
so the made-up request is another than the one that the first jar answered. With --control it adds a PUT route.
"""
import time

from staging.rig import staged, verdict
from staging.shops import CONTROL, SHOP, Shops, shop
from staging.versions import jar

GUARD = """app.authenticator(knock ->
  Optional.of(knock.method().equals("GET") ? "guest" : "user" + Integer.parseInt(knock.header("Token").orElse(""))));"""
ROUTE = '.%s("/tills/{id}", Till::add).get(' % ("put" if CONTROL else "delete")

with Shops(shop("a", DEFINE=GUARD)) as rig:
    second = jar(SHOP.replace('.get("/tills', ROUTE + '"/tills'), NAME="b", DEFINE=GUARD)
    staged(rig.whole() and rig.deploy(second) == 0, "the quiet deploy did not pass")
    for _ in range(3):
        staged(rig.ask("n1", "POST", "/tills/t")[0] == 500, "the authenticator did not throw")
    time.sleep(10)
    status, seen = rig.ask("n1", "POST", "/tills/t", headers={"Token": "7"})
    staged(status == 200, "a sound token was refused")
verdict(["UNDONE: three requests without a token have brought back the jar before"] * (seen["jar"] != "b"))
