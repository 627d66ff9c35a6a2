#!/usr/bin/env python3
"""A jar that is refused must change nothing, so the deploy before it can still be rolled back.

The jar b is deployed over a, and turns out to be bad. Its repair is refused, since it adds a type.
The operator then rolls back, which must bring a. The control leaves the refused deploy out.
See journal/bugs/a-refused-jar-takes-the-rollback-away.md.
"""
from staging.rig import staged, verdict
from staging.shops import CONTROL, Shops, shop

b, repair = shop("b"), shop("repair", DEFINE='app.type("drawer", Till::new).get("/drawers/{id}", Till::see);')
with Shops(shop("a")) as rig:
    staged(rig.whole() and rig.deploy(b) == 0, "b is not deployed")
    staged(CONTROL or rig.deploy(repair) == 1, "the repair was not refused")
    code, answers = rig.deploy("--rollback"), rig.answers()
verdict([] if answers == {"a": 48} else [f"NO WAY BACK: the rollback exits with {code}, and the tills are answered by {answers}"])
