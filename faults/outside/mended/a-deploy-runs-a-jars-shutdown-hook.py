#!/usr/bin/env python3
"""A jar that is refused must change nothing, and a deploy must leave the nodes serving.

Each jar writes its prices to a file of its process as it declares itself, and has a shutdown hook delete that file.
A jar is deployed that is refused, and then one that is sound. The control has no hook.
See journal/bugs/a-deploy-runs-a-jars-shutdown-hook.md.
"""
import time

from staging.lib import scratch
from staging.rig import staged, verdict
from staging.shops import CONTROL, Shops, shop

HOOK = "Runtime.getRuntime().addShutdownHook(new Thread(() -> PRICES.toFile().delete()));"
FILE = {
    "MORE": f'static final java.nio.file.Path PRICES = java.nio.file.Path.of("{scratch()}", "prices-" + ProcessHandle.current().pid());',
    "SEE": "try { note = java.nio.file.Files.readString(PRICES); } catch (java.io.IOException e) { throw new IllegalStateException(e); }",
}
DEFINE = 'try { java.nio.file.Files.writeString(PRICES, "12.50"); } catch (java.io.IOException e) { throw new IllegalStateException(e); }'
DEFINE += "" if CONTROL else HOOK
refused = shop("refused", **FILE, DEFINE=DEFINE + 'app.type("drawer", Till::new).get("/drawers/{id}", Till::see);')
sound, broken = shop("sound", **FILE, DEFINE=DEFINE), []
with Shops(shop("a", **FILE, DEFINE=DEFINE)) as rig:
    staged(rig.whole() and rig.answers("note") == {"12.50": 48}, "the tills have no prices")
    for name, app, code in ("REFUSED", refused, 1), ("DEPLOYED", sound, 0):
        staged(rig.deploy(app) == code, "the deploy ended otherwise")
        time.sleep(2)
        if (answers := rig.answers("note")) != {"12.50": 48}:
            broken.append(f"{name}: afterwards the tills answer {answers}")
verdict(broken)
