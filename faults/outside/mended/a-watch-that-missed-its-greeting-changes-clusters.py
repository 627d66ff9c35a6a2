#!/usr/bin/env python3
"""A page begins to watch through nginx while one node is paused. After a restore, its watch must not go back to an older view.

--control leaves the pause out. See journal/bugs/a-watch-that-missed-its-greeting-changes-clusters.md.
"""
import signal
import sys
import time

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict, within
from staging.web import Browser, desks, open_desk, proxy

WATCH = """{
  const seen = [];
  (globalThis.watches ??= []).push(seen);
  new Holdfast().watchView("/desks/d/feed", (view) => view, (_, version) => seen.push(version));
}"""

with Rig(desks(), 25200) as rig:
    open_desk(rig, "d")
    code, said = holdfast("backup", backup := scratch() / "backup", *rig.admin())
    staged(code == 0, said)
    for op in range(1, 10):
        open_desk(rig, "d", op)
    page = Browser()
    page.sign_in(proxy("nginx", rig, 25300))
    if "--control" not in sys.argv:
        rig.tell("n2", signal.SIGSTOP)
    for _ in range(6):
        page.run(WATCH)
        time.sleep(1)
    time.sleep(9)
    rig.tell("n2", signal.SIGCONT)
    staged(rig.whole() and within(30, lambda: all(page.run("watches"))), "a watch has no view")
    time.sleep(10)
    rig.renew(backup, "restored")
    code, said = holdfast("restore", backup, *rig.admin())
    staged(code == 0 and rig.whole(), said)
    time.sleep(25)
    watches = page.run("watches")
    print("the versions that each client's watch was shown:", watches)
    verdict([f"a watch went back: {it}" for it in watches if it != sorted(it)])
