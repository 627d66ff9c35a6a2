#!/usr/bin/env python3
"""A jar that fails must go back to the sound one before it, and no further.

Jar a is replaced by b, and b by c, with no traffic. Each write then works for a while (--millis, 300), after which c throws.
The turns of c that end after the switch must not count against b. With --control, b has served some writes before c is deployed.
"""
import random
import sys
import threading
import time

from staging.rig import staged, verdict, within
from staging.shops import CONTROL, THROW, Shops, shop

MILLIS = int(sys.argv[sys.argv.index("--millis") + 1]) if "--millis" in sys.argv else 300
WORK = f"nap({MILLIS});"
done = threading.Event()
answers: list[str] = []


def buy(till: int) -> None:
    time.sleep(random.random())
    while not done.is_set():
        status, seen = rig.ask(random.choice(list(rig.nodes)), "POST", f"/tills/t{till}")
        answers.append(seen["jar"] if status == 200 else str(status))
        time.sleep(1 if status == 500 else 0)


with Shops(shop("a", ADD=WORK)) as rig:
    staged(rig.whole() and rig.deploy(shop("b", ADD=WORK)) == 0, "the first deploy did not pass")
    if CONTROL:
        staged(set(rig.answers()) == {"b"}, "b does not answer")
        time.sleep(5)
    staged(rig.deploy(shop("c", ADD=WORK + THROW)) == 0, "the second deploy did not pass")
    for till in range(90):
        threading.Thread(target=buy, args=(till,), daemon=True).start()
    staged(within(40, lambda: {"a", "b"} & set(answers)), "c has stayed")
    time.sleep(10)
    done.set()
    serving = rig.answers()
    print({it: answers.count(it) for it in set(answers)}, rig.ask("n1", "GET", "/deployment", kind="admin")[1]["deployment"].get("stop"))
verdict([f"TOO FAR: the tills answer with {serving}, though no turn of b has failed"] * (set(serving) != {"b"}))
