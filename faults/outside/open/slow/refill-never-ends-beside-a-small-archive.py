"""One node of three gets an empty disk, while one shard of 1 GB takes 10 MB of overwrites a second. The node must catch up while they go on.

The other two disks are fairly full, but not short: no write is refused for them, and no node warns that its disk lacks room.
faults/promises.md: re-seeding "never stops". docs/architecture.md: "Writes are throttled for a learner that cannot keep up".
The entries after a snapshot wait in the archive, which may take half of the spare room. Once that is used, they are all dropped, and the snapshot
starts over, at the same pace and with the same end. Nothing hurries it, and the throttle begins only after a gigabyte.
With --control the two disks have a gigabyte more. It needs 5 GB of disk, and root, for small file systems in a mount namespace of its own.
"""

import os
import shutil
import subprocess
import sys
import time

from staging.protocol import BINS, Writers, fill, logs, short
from staging.rig import Rig, holdfast, lab, staged, verdict, within

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

SOUND, MB = ["n1", "n2"], 1 << 20


def mount(*words):
    staged(subprocess.run(["mount", *words]).returncode == 0, "cannot mount")


def megabytes(folder):
    return int(subprocess.run(["du", "-sm", folder], capture_output=True, text=True).stdout.split()[0])


def said(words):
    return sum(logs(rig, n).count(words) for n in SOUND)


with Rig(lab(**BINS), 25940, "--shards", 1, heap="1g") as rig:
    try:
        for n in SOUND:
            data = rig.nodes[n]["data"]
            rig.stop(n)
            os.rename(data, data + ".old")
            os.mkdir(data)
            mount("-t", "tmpfs", "-o", "size=4g", "tmpfs", data)
            shutil.copytree(data + ".old", data, dirs_exist_ok=True)
            rig.restart(n)
        staged(rig.whole(), "not at full strength")
        fill(rig, ["a", "b", "c"], 670, "count=50&bytes=10000")
        writers = Writers(rig, ["b"], "count=20&bytes=10000&over=1", 50, nodes=SOUND, threads=8)
        time.sleep(20)
        for n in SOUND:  # The runbook asks for 256 MB, the size of the store, and twice its unflushed rows.
            data = rig.nodes[n]["data"]
            used, store = megabytes(data), megabytes(data + "/store")
            free = 256 + store + int(os.environ.get("SPARE", 170)) + 1024 * ("--control" in sys.argv)
            mount("-o", f"remount,size={used + free}m", data)
            print(f"{n} uses {used} MB, {store} of them for its store, and has {free} MB free")
        staged(rig.whole(), "not at full strength under the writes")
        rig.stop("n3")
        rig.wipe("n3")
        rig.restart("n3")
        staged(within(60, lambda: said("Started a snapshot")), "no snapshot began")
        began = time.monotonic()
        healed = within(80, lambda: short(rig) == 0, 1)
        took = time.monotonic() - began
        snapshots = said("Started a snapshot")
        print(
            (
                f"healed: {healed}, after {took:.0f} s and {snapshots} snapshots; writes: {dict(writers.last(took))}; n3 uses "
                f"{megabytes(rig.nodes['n3']['data'])} MB"
            )
        )
        print("warnings of a short disk:", said("and should have"))
        rig.grep("Could not write")
        if not healed:
            print(holdfast("status", *rig.admin())[1])
        writers.stop()
        if not healed:
            print("once the writes had stopped, it healed:", rig.whole(40))
    finally:
        for n in rig.up():
            rig.stop(n)
        for n in SOUND:
            subprocess.run(["umount", "-l", rig.nodes[n]["data"]])
verdict([] if healed else [f"NEVER CATCHES UP: the shard was still short after 80 s, and its snapshot had begun {snapshots} times"])
