#!/usr/bin/env python3
"""A node with an empty disk must load only the cluster's jar, though the coordinator has just been rebuilt.

Jar b is deployed. Then the coordinator's data is lost, and so is n3's disk. The control leaves n3 its disk.
See journal/bugs/an-emptied-node-ran-a-replaced-jar.md.
"""
import re
from pathlib import Path

from staging.rig import holdfast, staged, verdict, within
from staging.shops import CONTROL, Shops, shop

with Shops(shop("a")) as rig:
    staged(rig.whole() and rig.deploy(shop("b")) == 0, "b is not deployed")
    empty = rig.flag("n1", "--coordinator").split("/")[0] + "/rebuilt"
    for node in rig.nodes:
        rig.stop(node)
        rig.set_flag(node, "--coordinator", empty)
    if not CONTROL:
        rig.wipe("n3")
    for node in rig.nodes:
        rig.restart(node)
    code, said = holdfast("rebuild-coordinator", "--coordinator", empty, "--wait", "60s")
    staged(code == 0, said)
    accept = ["accept-loss", "--confirmed-writes-may-be-lost", *rig.admin()]
    staged(within(90, lambda: rig.whole(2) or holdfast(*accept)[0] == 0 and rig.whole(10)), "the cluster is not whole")
    runs, answers = re.findall(r"This node (?:now )?runs (\S+)", Path(rig.dir, "n3.again.log").read_text()), rig.answers()
print("n3 has run", runs, "and tills are answered by", answers)
verdict([f"REPLACED JAR: n3 has run {runs}, and tills are answered by {answers}"] * (runs != ["b.jar"] or answers != {"b": 48}))
