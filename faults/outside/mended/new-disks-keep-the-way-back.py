#!/usr/bin/env python3
"""After two failing jars were deployed without traffic, each node gets an empty disk in turn. The cluster must still go back to the sound jar.

The nodes' --app has been overwritten with the last jar. In the end all nodes are killed, and must start on the sound one.
"""
import shutil
import time

from staging.rig import staged, verdict
from staging.shops import THROW, Shops, shop

with Shops(shop("a"), "--coordinators", "3") as rig:
    staged(rig.whole() and rig.deploy(shop("b", ADD=THROW)) == 0, "the first deploy did not pass")
    shutil.copy(shop("c", ADD=THROW), rig.own)
    staged(rig.deploy(rig.own) == 0, "the second deploy did not pass")
    for node in rig.nodes:
        rig.stop(node)
        rig.wipe(node)
        rig.restart(node)
        staged(rig.whole(), "the cluster is not whole")
        time.sleep(6)
    broken = ["STAYS: no write has succeeded"] * (not rig.ever_writes())
    time.sleep(6)
    print(rig.answers(), *rig.logged("now runs|does not run"), sep="\n")
    for node in rig.nodes:
        rig.stop(node)
    for node in rig.nodes:
        rig.restart(node)
    if not rig.whole():
        broken.append("DOWN: the nodes do not start")
    elif set(serving := rig.answers()) != {"a"}:
        broken.append(f"WRONG: after a restart the tills answer with {serving}")
verdict(broken)
