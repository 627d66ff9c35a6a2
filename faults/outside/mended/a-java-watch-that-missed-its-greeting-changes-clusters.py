#!/usr/bin/env python3
"""Java clients begin to watch through nginx while one node is paused. After a restore, no watch may go back to an older view.

--control leaves the pause out. See journal/bugs/a-watch-that-missed-its-greeting-changes-clusters.md.
"""
import contextlib
import json
import signal
import subprocess
import sys
import time
import urllib.request

from staging.lib import scratch
from staging.rig import Rig, holdfast, staged, verdict, within
from staging.web import certificate, desks, java_backend, open_desk, proxy

records = [scratch() / "record" for _ in range(4)]


def versions() -> list[list[int]]:
    return [[it["version"] for it in map(json.loads, record.read_text().splitlines()) if it["is"] == "view"] for record in records]


with Rig(desks(), 25400) as rig:
    open_desk(rig, "d")
    code, said = holdfast("backup", backup := scratch() / "backup", *rig.admin())
    staged(code == 0, said)
    for op in range(1, 10):
        open_desk(rig, "d", op)
    address = proxy("nginx", rig, 25500)
    command = java_backend(str(certificate("localhost") / "cert.pem"), "1", address, "d", "0", "0", "1", "1")
    if "--control" not in sys.argv:
        rig.tell("n2", signal.SIGSTOP)
        time.sleep(10)  # For a takeover, in which a watch would connect again.
    for record in records:
        rig.extra.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=open(record, "w")))
        within(30, record.read_text)
        time.sleep(1)
        # nginx takes the nodes in turn: n1 got the WebSocket and n2 the greeting, so this is for n3.
        with contextlib.suppress(OSError):
            urllib.request.urlopen(address + "/blank", timeout=1)
    time.sleep(12)
    rig.tell("n2", signal.SIGCONT)
    staged(rig.whole() and within(30, lambda: all(versions())), "a watch has no view")
    time.sleep(10)
    rig.renew(backup, "restored")
    code, said = holdfast("restore", backup, *rig.admin())
    staged(code == 0 and rig.whole(), said)
    time.sleep(25)
    print("the versions that each client's watch was shown:", watches := versions())
    verdict([f"a watch went back: {it}" for it in watches if it != sorted(it)])
