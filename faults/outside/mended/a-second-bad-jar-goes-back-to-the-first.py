#!/usr/bin/env python3
"""If two jars that always fail are deployed in a row without traffic, the cluster must go back to the one that worked.

With --control only the second is deployed.
"""
import sys
import time

from staging.rig import Rig, holdfast, staged, verdict
from staging.versions import jar

APPLICATION = """
static final class Till {
  final Counter n;
  Till(Context self) { n = self.counter("n"); }
  Reply ring(Request r) { /*RING*/ return Reply.ok(n.next()); }
}
public void define(Definition app) { app.type("till", Till::new).post("/tills/{id}", Till::ring); }
"""

with Rig(jar(APPLICATION), 21000, "--coordinators", 3) as rig:
    for release in ["second"] if "--control" in sys.argv else ["first", "second"]:
        code, said = holdfast("deploy", jar(APPLICATION, RING=f'if (r != null) throw new IllegalStateException("{release}");'), *rig.admin())
        staged(code == 0, said)
    statuses = []
    for till in range(60):
        statuses.append(rig.ask("n1", "POST", f"/tills/t{till}")[0])
        time.sleep(0.3)
    code, said = holdfast("status", *rig.admin())
print(statuses.count(500), "of", len(statuses), "requests got 500, and status exits with", code, said, sep=" ")
verdict(["STAYS: no request has succeeded since the deploys"] * (200 not in statuses))
