#!/usr/bin/env python3
"""With a public.pem for its public name, a cluster that has no fault must answer every call of a Java client that was given that name.

--control has the client use only that address. See journal/bugs/the-java-client-prefers-addresses-that-never-worked.md.
"""
import json
import shutil
import subprocess
import sys
import time

from staging.rig import Rig, staged, verdict
from staging.web import certificate, desks, java_backend

NODES, CLIENTS, SECONDS = 12, 4, 100
public = certificate("localhost")
with Rig(desks(), 24200, "--tls", "--shards", 48, nodes=NODES, heap="256m") as rig:
    shutil.copy(public / "public.pem", rig.tls)
    for n in rig.nodes:
        rig.stop(n)
    for n in rig.nodes:
        rig.restart(n)
    staged(rig.whole(180), "the cluster did not come back with public.pem")
    words = [f"https://localhost:{rig.port('n1')}", ",".join(f"d{i}" for i in range(50)), "1", "0", "0", str(int("--control" in sys.argv))]
    commands = [java_backend(str(public / "cert.pem"), str(number), *words) for number in range(1, CLIENTS + 1)]
    clients = [subprocess.Popen(it, stdin=subprocess.PIPE, stdout=open(public / f"{i}.json", "w")) for i, it in enumerate(commands)]
    rig.extra += clients
    time.sleep(SECONDS)
    for client in clients:
        client.communicate(timeout=150)
    staged(rig.whole(5), "the cluster did not stay well")
    calls = [it for file in public.glob("*.json") for it in map(json.loads, file.read_text().splitlines()) if it["is"] == "write"]
    waits = sorted(it["at"] - it["began"] for it in calls)
    print(f"{len(calls)} calls; the median took {waits[len(waits) // 2]} ms, and {sum(it > 5000 for it in waits)} took over 5 s")
    verdict([f"a call failed: {it['why']}" for it in calls if it["end"] not in ("ok", "Refused")])
