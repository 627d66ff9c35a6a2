#!/usr/bin/env python3
"""Half a minute after admin.token was removed it must admit nobody, whatever else is then put into its folder.

See journal/bugs/an-emptied-secret-revokes-nothing.md.
With --control, nothing else changes there.
"""
import shutil
import sys
import time
from pathlib import Path

from staging.rig import Rig, staged, verdict
from staging.versions import jar

APPLICATION = 'public void define(Definition app) { app.type("thing", _ -> new Object()).get("/things/{id}", (_, _) -> Reply.ok(1)); }'


def status() -> int:
    return int(rig.ask("n1", "GET", "/cluster", kind="admin")[0])


with Rig(jar(APPLICATION), 21000, "--tls") as rig:
    folder = Path(rig.flag("n1", "--tls"))
    staged(status() == 200, "the token was refused")
    (folder / "admin.token").unlink()
    time.sleep(33)
    staged(status() == 401, "the token was never withdrawn")
    if "--control" not in sys.argv:
        shutil.copy(folder / "ca.pem", folder / "ca.pem.old")
    later = status()
print("the removed token got 401, and then", later)
verdict(["ADMITTED: a token that was removed over half a minute ago"] * (later == 200))
