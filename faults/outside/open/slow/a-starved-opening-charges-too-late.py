#!/usr/bin/env python3
"""Three cold nodes that share one core with their load must grant no hold whose charge leaves too late.

It shows in some runs only. See journal/bugs/a-starved-opening-charges-too-late.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import os
import pathlib
import subprocess
import sys
import tempfile

SALE = "--rate 6000 --watchers 500 --other-shows 500 --other-rate 200 --duration 30s --nodes 3 --hold-time 3s --abandoned 0.02"

os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
with tempfile.TemporaryDirectory() as out:
    subprocess.run(["./holdfast", "bench", "sale", "--out", out, *SALE.split()], stdout=subprocess.DEVNULL, check=False)
    wrong = pathlib.Path(out, "wrong.txt")
    if not wrong.exists():
        print("could not be staged: the sale was not audited")
        sys.exit(2)
    late = wrong.read_text().count("and first charged at")
print(f"the audit lists {late} holds that expired before their charges came")
sys.exit(int(late > 0))
