#!/usr/bin/env python3
"""After a deploy has gone back, no node may run the jar that failed, even if it was copied over --app.

The cluster runs b. The jar c, whose writes to some tills hang, is copied over --app and deployed. One node that is not a first node
is killed and started again meanwhile. The deploy then goes back by itself, or with --rollback at an operator's word.
Last, one more node is restarted. The control leaves the first restart out.
See journal/bugs/a-restart-in-a-deploy-keeps-the-failed-jar.md.
"""
import shutil
import signal
import sys
import threading

from staging.rig import staged, verdict, within
from staging.shops import CONTROL, Shops, shop

b, c = shop("b"), shop("c", ADD="nap(600_000);")
broken = []
with Shops(shop("a")) as rig:
    staged(rig.whole() and rig.deploy(b) == 0, "b is not deployed")
    shutil.copy(c, rig.own)
    deploy = rig.command("deploy", c)
    staged(within(60, lambda: rig.stage() == "ALL", 0.05), "the last step was missed")
    first = rig.ask("n1", "GET", "/deployment", kind="admin")[1]["deployment"]["trial"]["first"][0]["node"]
    restarted, other = (n for n in rig.nodes if n != first)
    for till in range(12):
        threading.Thread(target=rig.ask, args=(first, "POST", f"/tills/t{till}"), daemon=True).start()
    if not CONTROL:
        rig.stop(restarted, signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
        rig.restart(restarted)
        staged(within(30, lambda: rig.ask(restarted, "GET", "/nodes", kind="admin", timeout=1)[0] == 200), "the node did not start")
    staged(rig.stage() == "ALL", "the deploy ended before the node was back")
    if "--rollback" in sys.argv:
        rig.deploy("--rollback")
    said = deploy.communicate(timeout=90)[0]
    print(said)
    staged(deploy.returncode == 1 and "stopped" in said, "the deploy did not go back")
    for moment in "after the deploy went back", f"after {other} too was restarted":
        staged(rig.whole(), "the cluster is not whole")
        runs = {it["name"]: it["jar"] for it in rig.ask(first, "GET", "/releases", kind="admin")[1]["nodes"]}
        answers = rig.answers()
        print(moment, "the nodes run", runs, "and tills are answered by", answers)
        if answers != {"b": 48} or any(not it.startswith("b.jar") for it in runs.values()):
            broken.append(f"FAILED JAR: {moment}, the nodes run {runs}, and tills are answered by {answers}")
        if "too" not in moment:
            rig.stop(other, signal.SIGTERM)
            rig.restart(other)
verdict(broken)
