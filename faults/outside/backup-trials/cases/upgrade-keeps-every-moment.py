"""Run from a built checkout of 2d95dd09, with NEW naming a built checkout. Writes go on through restarts in turn, finish-upgrade, and a kill of all nodes while the place is away."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from moments import *
NEW, place, tills, log, is_over = os.environ["NEW"], Place(), [f"t{i}" for i in range(30)], [], False
def write():
    while not is_over: till = random.choice(tills); count = ring(rig, till, seconds=90, through=list(rig.nodes)); log.append((time.time(), till, count)); time.sleep(.03)
with Rig(lab(**TILLS), 26400, "--backup", place.path) as rig:
    writer = threading.Thread(target=write, daemon=True); writer.start(); staged(is_current(place.real), "no backup"); began = time.time(); os.chdir(NEW)
    for n in rig.nodes:
        rig.stop(n, signal.SIGTERM); rig.nodes[n]["command"] = [it.replace(os.getcwd(), NEW) for it in rig.nodes[n]["command"]]; rig.restart(n)
        staged(rig.whole(), "not whole"); time.sleep(8); print(n, status(rig)[:2], lags(rig))
    print(holdfast("finish-upgrade", *rig.admin()));  time.sleep(8); finished = time.time()
    place.take_away(); time.sleep(5)
    for n in rig.nodes: rig.kill(n)
    time.sleep(1)
    for n in rig.nodes: rig.restart(n)
    staged(rig.whole(), "not whole"); time.sleep(5); print(status(rig)[1:]); place.give_back(); time.sleep(6); is_over = True; writer.join(); ended = time.time()
    staged(is_current(place.real), "no catching up"); print(status(rig)[:2], "bases:", len(glob.glob(place.real + "/*/bases/*/*")))
broken = []
for i in range(24):
    at = began + (ended - began) * i / 23; then = Exported("--backup", place.real, "--at", text_of(at))
    if then.code or any(then.counts.get(till, 0) < count for when, till, count in log if when < at - .01): broken += [f"{at - finished:.0f} s after finish-upgrade: {then.said}"]
verdict(broken)
