#!/usr/bin/env python3
"""A cluster whose nodes are all killed during a deploy must come back by itself, on either jar.

It has had no deploy yet. The jar b, which takes three seconds to declare itself, is copied over --app and deployed.
All nodes are killed while the first one checks it, and are started again. The control kills them once that one tries it.
See journal/bugs/an-outage-in-the-first-deploy-ends-the-cluster.md.
"""
import shutil
import time

from staging.rig import staged, verdict, within
from staging.shops import CONTROL, Shops, shop
from staging.versions import saved

a, b = shop("a"), shop("b", DEFINE="nap(3000);")
with Shops(a) as rig:
    saved(rig, "/tills/t")
    shutil.copy(b, rig.own)
    deploy = rig.command("deploy", b)
    staged(within(60, lambda: rig.stage() == ("FIRST" if CONTROL else "CHECK"), 0.05), "the step was missed")
    time.sleep(1)
    for n in rig.nodes:
        rig.kill(n)
    deploy.kill()
    time.sleep(1)
    for n in rig.nodes:
        rig.restart(n)
    is_back = within(75, lambda: rig.ask("n1", "GET", "/tills/t", timeout=3)[0] == 200)
    print(*rig.logged("Waiting for the deployed|node runs")[-4:], sep="\n")
verdict([] if is_back else ["DOWN: 75 s after all nodes were started again, none serves"])
