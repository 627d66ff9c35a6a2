"""Heir of a-base-lost-to-an-unmount-costs-the-whole-backup. The renewed base of a shard is deleted as it appears, and that shard then stays idle.

The retention is 30 s. After three retentions a recent moment must have every write. The control deletes nothing.
"""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from production import *
shared = scratch()
with Rig(till("good"), 25000, "--backup", shared, "--node-option=--backup-retention=30s") as rig:
    time.sleep(5)
    quiet, busy = tills_of(rig, "n3")[0], tills_of(rig, "n1")[0]
    bases = lambda: [it for it in shared.glob(f"*/bases/{rig.where('till', quiet)['shard']}/*") if not it.name.endswith(".draft")]
    add(rig, quiet); lost, added = staged(within(40, bases, .05), "the shard gets no base"), 1
    if not CONTROL: [it.unlink() for it in lost]
    end = time.monotonic() + 90
    while time.monotonic() < end: add(rig, busy); added += 1; time.sleep(.5)
    time.sleep(3); age, saved = backed_up(shared); code, _ = run(rig, "status")
    verdict([f"backup: the newest moment has {saved} of {added} writes, and status exits with {code}"] * (saved != added))
