"""A cluster of bc375ac0, which `holdfast version` calls 0.1.0, has one node restarted on this build. That node must join, or be refused before it does harm.

CHANGELOG: "From a build that `holdfast version` calls 0.1.0, restart the nodes in turn." Promised: "From 0.1.0 on, a release runs beside the one before."
Promised: "a build that shares no link version [is] refused". In the control the node is restarted on the build that it had.
"""

import collections
import os
import signal
import subprocess

from staging.releases import CONTROL, NEW, Release, boxes, each, earlier
from staging.rig import holdfast, staged, verdict, within
from staging.versions import saved

before = earlier("bc375ac0")
version = subprocess.run([before + "/holdfast", "version"], capture_output=True, text=True).stdout.strip()
print(version, "is followed by", holdfast("version")[1])
staged(version.startswith("Holdfast 0.1.0 "), "it is not 0.1.0")
with Release(before, boxes(), 20000, "--shards", 6) as c:
    for i in range(24):
        saved(c, f"/boxes/b{i}")
    staged(c.whole(), "the cluster is not well")
    c.stop("n1", signal.SIGTERM)
    if not CONTROL:
        command = c.nodes["n1"]["command"]
        os.environ["HOLDFAST_JAVA_OPTS"] = "-Xmx384m"
        c.nodes["n1"]["command"] = [NEW + "/holdfast", *command[command.index("node") :]]
    c.restart("n1")
    staged(
        within(60, lambda: "n1" not in c.up() or c.ask("n1", "GET", "/nodes", kind="admin", timeout=2)[0] == 200),
        "n1 neither starts nor stops",
    )
    refused = "n1" not in c.up() and c.extra[-1].wait() == 1
    well = refused or c.whole(45)
    answers = {n: dict(collections.Counter(it[0] for it in each(lambda i: c.ask(n, "GET", f"/boxes/b{i}"), range(24), 24))) for n in c.up()}
    stopped = [n for n in c.nodes if n not in c.up() and not (refused and n == "n1")]
    print("reads:", answers)
    print(*c.logged("Malformed|ERROR")[:4], sep="\n")
    print(c.run("status")[1])
    verdict(
        [f"CRASH: {' and '.join(stopped)} stopped"] * bool(stopped)
        + ["SHORT: the cluster is not at full strength 45 s after n1 came back"] * (not well)
        + [f"SHUT: reads at {n} got {got}" for n, got in answers.items() if set(got) != {200}]
    )
