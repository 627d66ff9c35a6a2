#!/usr/bin/env python3
"""A small sale must answer every buyer, though its cold cluster and its load share two cores with busy loops.

The sale is that of BenchIT.aSaleIsRightThroughFaultsAndAcrossDates. With --control there are no loops, and there never are before it opens.
See journal/a-cold-cluster-on-two-cores.md.
"""
import contextlib
import json
import os
import re
import subprocess
import sys

from staging.lib import scratch
from staging.rig import staged, verdict

BUSY_LOOPS = 0 if "--control" in sys.argv else 24
SALE = """sale --nodes 3 --rate 300 --seats 4000 --watchers 30 --churn 3 --slow-watchers 0.2 --other-shows 20 --other-rate 20
--accounts 200 --double-clicks 0.1 --abandoned 0.02 --hold-time 2s --duration 10s --outage 1s
--at 1s:pause-follower --at 2s:surge=2x --at 3s:provider-down --at 4s:wipe-follower"""

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
folder, output = scratch(), ""
with contextlib.ExitStack() as processes:

    def start(*command: object, stdout: int | None = None) -> subprocess.Popen[str]:
        process = subprocess.Popen([*map(str, command)], stdout=stdout, stderr=subprocess.STDOUT, text=True)
        processes.callback(process.wait)
        processes.callback(process.terminate)
        return process

    sale = start("./holdfast", "bench", *SALE.split(), "--dir", folder / "data", "--out", folder, stdout=subprocess.PIPE)
    has_opened = False
    for line in sale.stdout or ():
        output += line
        if not has_opened and re.match(r" *\d+s .* hot ", line):
            has_opened = True
            for _ in range(BUSY_LOOPS):
                start("sh", "-c", f"while kill -0 {os.getpid()}; do :; done")
print(output[-1000:])
staged(has_opened, "the sale did not open")
staged((folder / "result.json").exists(), "the sale has no result")
unanswered = json.loads((folder / "result.json").read_text())["unanswered"]
verdict([f"UNANSWERED: {unanswered} requests"] * (unanswered > 0))
