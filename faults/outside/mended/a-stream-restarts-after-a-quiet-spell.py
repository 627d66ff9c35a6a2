#!/usr/bin/env python3
"""A stream that goes on from its cursor must give every change of a whole backup, and not restart.

After the cursor the cluster is switched off for a while, takes writes for nine minutes, and is restarted in turn.
The controls are the same cursor before those restarts, and a cursor from the end of the quiet spell.
To save time the cluster first runs with all clocks 45 minutes back. With --real it is off for eleven minutes instead.
See journal/bugs/a-stream-restarts-after-a-quiet-spell.md.
"""
import glob
import os
import shutil
import signal
import sys
import time

from staging.lib import scratch
from staging.releases import Release
from staging.rig import staged, verdict
from staging.tills import changes, is_current, ring_for, tills

place, top, counts, app = scratch(), scratch(), dict[str, int](), tills()


def start(**environment: str) -> Release:
    os.environ.update(environment)
    cluster = Release(os.getcwd(), app, 21000, "--backup", place, "--shards", 12, folder=top / "cluster")
    for name in environment:
        del os.environ[name]
    return cluster


def restarts_from(cursor: str) -> bool:
    shutil.copy(top / cursor, top / "copy")
    stream = changes(place, top / "copy")
    staged(stream.returncode == 0, stream.stderr)
    print(f"From the {cursor} cursor:", stream.stdout.count('"cell"'), "changes of counts.", stream.stderr.strip())
    return '"restart"' in stream.stdout


is_short = "--real" not in sys.argv
if is_short:
    library = staged(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "it needs libfaketime")[0]
    rig = start(LD_PRELOAD=library, FAKETIME="-2700", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
else:
    rig = start()
ring_for(rig, 2, counts)
time.sleep(12)
staged(changes(place, top / "early").returncode == 0, "the stream does not begin")
rig.__exit__()
time.sleep(0 if is_short else 645)
rig = start()
staged(is_current(place), "the backup does not go on")
staged(changes(place, top / "late").returncode == 0, "the stream does not begin")
ring_for(rig, 525, counts)
staged(not restarts_from("early"), "the first control restarts")
for node in rig.nodes:
    rig.stop(node, signal.SIGTERM)
    rig.restart(node)
    staged(rig.whole(), "the cluster is not whole")
time.sleep(8)
has_restarted = restarts_from("early")
print("It does so again:", restarts_from("early"))
staged(not restarts_from("late"), "the second control restarts")
verdict([f"RESTART: a whole backup is said to lack changes, and {sum(counts.values())} are skipped"] * has_restarted)
