#!/usr/bin/env python3
"""In a browser, a read that its handler answers with a redirect must end in UnreadableAnswer, as it does in Node.

--control makes the same read in Node. See journal/bugs/a-browser-takes-a-redirect-for-a-refusal.md.
"""
import json
import subprocess
import sys

from staging.rig import Rig, verdict
from staging.web import SIGNED_IN, Browser, desks

with Rig(desks(), 24900) as rig:
    client = f"new Holdfast({{ nodes: ['{rig.urls()[0]}'], credentials: () => ({json.dumps(SIGNED_IN)}) }})"
    read = client + ".get('/desks/d/link').catch((e) => `${e.name}, status ${e.status}`)"
    if "--control" in sys.argv:
        script = f"const {{ Holdfast }} = await import('./client/typescript/dist/holdfast.js'); console.log(await {read})"
        end = subprocess.run(["node", "--input-type=module", "-e", script], capture_output=True, text=True, check=True).stdout.strip()
    else:
        page = Browser()
        page.sign_in(rig.urls()[0])
        end = page.run(read)
    print("the read ends in", end)
    verdict([] if end.startswith("UnreadableAnswer") else [f"a success ended in {end}"])
