#!/usr/bin/env python3
"""An admin token that was replaced, or removed over half a minute ago, must stay out, though nobody used the admin port meanwhile.

The node reads the file only when somebody asks, and falls back on what it last read while the file or its folder has just changed.
With --control, one request comes after each withdrawal, as a scrape would.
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


def wait(seconds: int) -> None:
    time.sleep(seconds)
    if "--control" in sys.argv:
        staged(status() == 401, "the token was never withdrawn")


with Rig(jar(APPLICATION), 21000, "--tls") as rig:
    file = Path(rig.flag("n1", "--tls")) / "admin.token"
    staged(status() == 200, "the token was refused")
    file.write_text("n" * 40)
    wait(5)
    file.write_text("")
    replaced = status()

    file.write_text(rig.token)
    staged(status() == 200, "the token was not taken back")
    file.unlink()
    wait(33)
    shutil.copy(file.with_name("ca.pem"), file.with_name("ca.pem.old"))
    removed = status()
print(f"the replaced token got {replaced} during the next rewrite, and the removed one {removed} after a change in its folder")
verdict(["ADMITTED: a replaced token"] * (replaced == 200) + ["ADMITTED: a removed token"] * (removed == 200))
