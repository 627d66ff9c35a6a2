#!/usr/bin/env python3
"""A jar whose writes all fail must go back, however often a jar before the present one has failed.

Such a jar is deployed at a quiet time, and reads prove it. It fails 1,500 writes, and is rolled back. The good jar then serves writes
for 20 s with no failure. Under that load, another jar whose writes all fail is deployed. The control leaves out the 1,500 writes.
See journal/bugs/a-deploy-passed-a-jar-that-always-fails.md.
"""
import collections
import random
import threading
import time

from staging.rig import staged, verdict
from staging.shops import CONTROL, THROW, Shops, shop

bad, worse = (shop(name, ADD=THROW) for name in ("bad", "still-bad"))
statuses: collections.Counter[int] = collections.Counter()
is_over = threading.Event()


def write(rig: Shops) -> None:
    while not is_over.wait(0.1):
        statuses[rig.ask(random.choice(list(rig.nodes)), "POST", f"/tills/t{random.randrange(200)}", timeout=2)[0]] += 1


with Shops(shop("a")) as rig:
    staged(rig.whole() and rig.deploy(bad) == 0, "the quiet deploy did not pass")
    staged(rig.answers() == {"bad": 48}, "reads did not prove it")
    time.sleep(5)
    if not CONTROL:
        staged({rig.ask("n1", "POST", f"/tills/t{it % 200}")[0] for it in range(1500)} == {500}, "the writes did not fail")
    staged(rig.deploy("--rollback") == 0, "no rollback")
    for _ in range(4):
        threading.Thread(target=write, args=(rig,), daemon=True).start()
    time.sleep(20)
    staged(set(statuses) == {200}, f"the good jar answers {statuses}")
    code = rig.deploy(worse)
    time.sleep(2)
    is_over.set()
    answers = rig.answers()
verdict([f"STAYS: the deploy exited with {code}, and tills are answered by {answers}"] * (code == 0 or answers != {"a": 48}))
