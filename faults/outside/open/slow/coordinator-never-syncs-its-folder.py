"""The whole cluster loses power at a quiet moment, soon after a restart of the coordinator and a takeover. It must come back by itself.

docs/fault-model.md: "Any number of processes ... lose power, all at once included", and Holdfast assumes only "that a disk keeps what it has synced".
ZooKeeper begins a new file of its log after each election and snapshot, and renames its files of epochs, and never syncs their folder.
As in earlier/power-cut.py, the cut undoes the names in a folder that was not synced. POSIX allows that, though ext4 and XFS keep a synced file's name.
With --control the names stay.
"""

import collections
import os
import shutil
import sys
import time
from pathlib import Path

from protocol import preload
from staging.lib import scratch
from staging.ops import Site, tallies
from staging.rig import HERE, staged, verdict, within


def undo_unsynced_names(notes):
    pending = collections.defaultdict(list)
    for line in open(notes / "names"):
        what, name, target, kept = line.rstrip("\n").split("\t")
        if what == "sync":
            pending.pop(os.path.normpath(name), None)
        else:
            pending[os.path.dirname(name)].append((what, name, target, kept))
    for what, name, target, kept in reversed(sum(pending.values(), [])):
        print("undone:", what, os.path.basename(name))
        if what == "new":
            Path(name).unlink(missing_ok=True)
        elif what == "rename":
            os.rename(target, name)
        if kept != "0":
            os.link(notes / f"kept-{kept}", target or name)


with Site(tallies(), 26080, "--shards", 1, "--coordinators", 3) as site:
    library, notes = preload(open(HERE + "/power.c").read()), {member["name"]: scratch() for member in site.members}
    site.stop_coordinator()
    for member in site.members:
        member["command"][:0] = ["env", f"LD_PRELOAD={library}", f"POWER_DATA={member['data']}", f"POWER_NOTES={notes[member['name']]}"]
    site.start_coordinator()
    time.sleep(3)
    staged(within(60, lambda: site.health()["coordinatorUp"], 1), "the coordinator did not return")
    owner = site.where("tally", "t")["owner"]
    site.stop(owner)
    saved = site.count(times=5)
    site.restart(owner)
    staged(site.whole(), "not at full strength")
    site.stop_all()
    for member in site.members:
        if "--control" not in sys.argv:
            undo_unsynced_names(notes[member["name"]])
        del member["command"][:4]
        shutil.rmtree(member["command"][member["command"].index("--run-dir") + 1], ignore_errors=True)
    site.start_coordinator()
    for n in site.nodes:
        site.reboot(n)
        site.restart(n)
    found = site.read(seconds=70)
    print(f"the tally was {saved}, and reads {found}; the nodes that run: {site.up()}")
    site.grep("out of date|is damaged")
verdict(
    ["SERVICE: after a power cut the coordinator had forgotten what it had confirmed, and no node answered"]
    if found is None
    else []
    if found == saved
    else [f"LOST: the tally went from {saved} to {found}"]
)
