"""Run from a built checkout of 2d95dd09, with NEW naming a built checkout. The old release makes the backup of a-restored-clusters-backup-drops-whole-shards.
The new one must refuse it or read it whole, and must make it sound once the nodes run it."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from moments import *
import concurrent.futures
NEW, first, second, jar, tills = os.environ["NEW"], Place(), Place(), lab(**TILLS), [f"t{i}" for i in range(2000)]
with Rig(jar, 26600, "--shards", 192) as rig:
    with concurrent.futures.ThreadPoolExecutor(8) as pool: list(pool.map(lambda till: ring(rig, "office", f"peer={till[1:]}&theirs=30000"), tills))
    rows = staged(within(30, lambda: len(it := Exported(*rig.admin()).rows) > len(tills) and it), "the messages do not arrive")
    for n in list(rig.nodes):
        rig.stop(n, signal.SIGTERM); rig.nodes[n]["command"].append("--backup=" + first.path); rig.restart(n); staged(rig.whole(), n + " does not come back")
    staged(staged(is_current(first.real, 90), "the first backup does not begin").rows == rows, "the first backup is wrong already")
outage = threading.Thread(target=lambda: within(90, lambda: glob.glob(second.real + "/*/continuous-backup"), .02) and second.take_away(), daemon=True); outage.start()
with Rig(jar, 26650, "--restore", first.real, "--backup", second.path, heap="1g") as rig:
    outage.join(); second.give_back()
    old = staged(is_current(second.real, 90), "the second backup does not begin"); staged(old.rows != rows, "the old release made no flaw")
    os.chdir(NEW); new = Exported("--backup", second.real); print(len(old.rows), "of", len(rows), "and the new reader:", new.code, new.said)
    for n in rig.nodes:
        rig.stop(n, signal.SIGTERM); rig.nodes[n]["command"] = [it.replace(os.getcwd(), NEW) for it in rig.nodes[n]["command"]]; rig.restart(n); staged(rig.whole(), "not whole")
    healed = is_current(second.real, 90)
verdict(["the flawed backup is read in silence"] * (new.code == 0 and new.rows != rows) + ["it is not healed"] * (not healed or healed.rows != rows))
