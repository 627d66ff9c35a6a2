#!/usr/bin/env python3
"""After a deploy that went back by itself, --rollback must change nothing, and no restart may run the jar that failed.

2d95dd09 runs a, deploys b, and deploys a bad jar, which goes back. The cluster is then upgraded, and --rollback is given.
With --copied the bad jar had been copied over --app. The control upgrades before the bad deploy.
Set OLD_2d95dd09 to a built checkout, to save its build.
"""
import shutil
import signal
import sys
import threading
import time
from typing import Any

from staging.lib import scratch
from staging.releases import CONTROL, NEW, Release, earlier
from staging.rig import staged, verdict
from staging.shops import THROW, shop

OLD, own, b, bad = earlier("2d95dd09"), shutil.copy(shop("a"), scratch() / "app.jar"), shop("b"), shop("bad", ADD=THROW)
broken = []


def upgrade(rig: Any) -> None:
    for name, node in rig.nodes.items():
        rig.stop(name, signal.SIGTERM)
        node["command"] = [it.replace(OLD + "/", NEW + "/") for it in node["command"]]
        rig.restart(name)
        staged(rig.whole(), name + " does not come back")
    rig.root = NEW
    staged(rig.run("finish-upgrade")[0] == 0, "the upgrade cannot be finished")


def write_on(rig: Any) -> None:
    while not time.sleep(0.05):
        rig.ask("n1", "POST", f"/tills/t{time.time_ns() % 50}", timeout=2)


def expect_b(rig: Any, when: str) -> None:
    jars = {rig.get(f"/tills/t{it}")["jar"] for it in range(50)}
    print(when, "the tills are answered by", jars)
    if jars != {"b"}:
        broken.append(f"OTHER JAR: {when} the tills are answered by {jars}")


with Release(OLD, own, 21000, "--shards", 12) as rig:
    threading.Thread(target=write_on, args=(rig,), daemon=True).start()
    staged(rig.run("deploy", b)[0] == 0, "b is not deployed")
    if CONTROL:
        upgrade(rig)
    if "--copied" in sys.argv:
        shutil.copy(bad, own)
    code, said = rig.run("deploy", bad)
    staged(code == 1 and "failed" in said, "the bad jar does not go back: " + said)
    upgrade(rig)
    expect_b(rig, "after the upgrade")
    print(*rig.run("deploy", "--rollback"))
    expect_b(rig, "after --rollback")
verdict(broken)
