#!/usr/bin/env python3
"""In Firefox, the TypeScript client must get an answer of 600 kB over a link of 1.6 Mbit/s, which takes three seconds.

--control uses Chromium. It needs Debian's firefox-esr on the PATH. See journal/bugs/firefox-never-gets-a-slow-answer.md.
"""
import shutil
import sys

from staging.rig import Rig, staged, verdict
from staging.web import Browser, Firefox, desks, open_desk, slow_link

TIMED = "(async (began) => [await %s.then(() => 'an answer', String), (Date.now() - began) / 1000])(Date.now())"

with Rig(desks(), 25000, "--tls") as rig:
    open_desk(rig, "d", pad="x" * 600_000)
    page = Browser() if "--control" in sys.argv else Firefox(staged(shutil.which("firefox-esr"), "apt-get install firefox-esr"), 25100)
    page.sign_in(rig.urls()[0])
    read = TIMED % "new Holdfast().get('/desks/d/pad')"
    print("over a fast link, the client gets", page.run(read))
    slow_link(25101, rig.port("n1"), 200_000)
    page.sign_in("https://127.0.0.1:25101")
    end, seconds = page.run(TIMED % "fetch('/desks/d/pad').then((it) => it.json())")
    print("over the slow link, a plain fetch gets", [end, seconds])
    staged(end == "an answer" and 2.2 < seconds < 8, "the link is not as slow as was meant")
    end, seconds = page.run(read)
    print("and the client gets", [end, seconds])
    verdict([] if end == "an answer" else [f"the read failed after {seconds} s: {end}"])
