#!/usr/bin/env python3
"""Two of five nodes are dead, so some objects have no majority. A page's watches of other objects must get their views within 10 s.

--control leaves the page's stuck watches out. See journal/bugs/a-pages-stuck-watch-holds-up-its-others.md.
"""
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from staging.rig import Rig, staged, verdict, within
from staging.web import SIGNED_IN, Browser, desks, open_desk

WATCH = """{
  const [holdfast, began] = [new Holdfast(), Date.now()];
  globalThis.waits = {};
  for (const desk of %s) holdfast.watch(`/desks/${desk}/feed`, { onMessage: () => (waits[desk] ??= (Date.now() - began) / 1000) });
}"""

with Rig(desks(), 24400, "--tls", "--shards", 20, nodes=5) as rig:
    names, page = [f"d{i}" for i in range(40)], Browser()
    for name in names:
        open_desk(rig, name)
    rig.stop("n4")
    rig.stop("n5")
    time.sleep(8)
    statuses = dict(zip(names, ThreadPoolExecutor(40).map(lambda it: rig.ask("n1", "GET", f"/desks/{it}", headers=SIGNED_IN, timeout=3)[0], names)))
    sound, stuck = [it for it in names if statuses[it] == 200][:5], [it for it in names if statuses[it] != 200][:2]
    staged(len(sound) == 5 and len(stuck) == 2, statuses)
    page.sign_in(rig.urls()[0])
    page.run(WATCH % json.dumps(sound if "--control" in sys.argv else stuck + sound))
    within(90, lambda: set(sound) <= set(page.run("waits")))
    waits = page.run("waits")
    print("seconds until the first view:", waits)
    verdict([f"held up: {it} had no view within 10 s" for it in sound if waits.get(it, 90) > 10])
