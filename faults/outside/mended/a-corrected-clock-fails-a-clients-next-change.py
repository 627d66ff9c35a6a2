#!/usr/bin/env python3
"""A client's clock is an hour fast, and is put right between two calls. The second must succeed, in Java and in TypeScript.

--control leaves the clock wrong. It needs libfaketime. See journal/bugs/a-corrected-clock-fails-a-clients-next-change.md.
"""
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from staging.lib import scratch
from staging.rig import Rig, staged, verdict, within
from staging.web import SIGNED_IN, desks, java_backend

sys.path.append(str(Path(__file__).parents[1]))
from clocks import environment, write_error  # noqa: E402

SCRIPT = """
const { Holdfast } = await import("./client/typescript/dist/holdfast.js");
const holdfast = new Holdfast({ nodes: [process.argv[1]], credentials: () => JSON.parse(process.argv[2]) });
for (;;) {
  const call = holdfast.post("/desks/d", { op: 1, pad: "", refuse: false, mute: false });
  const end = await call.then(() => ({ end: "ok" }), (e) => ({ end: e.name, why: `${e}` }));
  console.log(JSON.stringify(end));
  await new Promise((resolve) => setTimeout(resolve, 300));
}
"""

with Rig(desks(), 24700, "--tls") as rig:
    folder, broken = scratch(), []
    commands = {
        "Java": java_backend(rig.tls + "/ca.pem", "1", rig.urls()[0], "d", "1", "0", "0"),
        "TypeScript": ["node", "--input-type=module", "-e", SCRIPT, rig.urls()[0], json.dumps(SIGNED_IN)],
    }
    for name, command in commands.items():
        clock, record = folder / (name + ".clock"), folder / name
        write_error(clock, 3600)
        wrong = {**os.environ, **environment(clock), "NODE_EXTRA_CA_CERTS": rig.tls + "/ca.pem"}
        rig.extra.append(subprocess.Popen(command, env=wrong, stdin=subprocess.PIPE, stdout=open(record, "w")))
        staged(within(60, lambda: record.read_text().count('"ok"') > 5), f"{name} gets no answers")
        count = record.read_text().count("\n")
        within(10, lambda: record.read_text().count("\n") > count, 0.005)
        write_error(clock, 3600 if "--control" in sys.argv else 0)
        time.sleep(4)
        rig.extra[-1].kill()
        calls = [json.loads(it) for it in record.read_text().splitlines()]
        staged(len(calls) > count + 2, f"{name} stopped calling")
        print(name, "made", len(calls), "calls")
        broken += [f"{name}: {it['why']}" for it in calls if it["end"] not in ("ok", "Refused")]
    verdict(broken)
