"""An author tries the change of a `--secret` under `holdfast dev`, by replacing its file.

Promised: "A `--secret` changes with no restart ... Each node reloads the application within seconds."
The control does the same under `holdfast cluster`.
"""

import http.client
import subprocess

from staging.authors import CONTROL, IMPORTS, jar_of, write
from staging.lib import scratch
from staging.rig import SHIFT, Rig, staged, verdict, within

jar = jar_of(
    "Shop",
    {
        "Shop.java": IMPORTS
        + """
public class Shop implements Application { public void define(Definition app) {
  String key = app.setting("key").orElseThrow(); app.type("echo", self -> self).get("/echoes/{id}", (_, _) -> Reply.text("text/plain", key)); } }"""
    },
)
folder, port = scratch(), 26800 + SHIFT
(secret,) = write(folder, {"key": "old"})


def key():
    try:
        c = http.client.HTTPConnection("127.0.0.1", port, timeout=5)
        c.request("GET", "/echoes/a")
        return c.getresponse().read().decode()
    except OSError:
        return None


def changes():
    staged(within(60, lambda: key() == "old"), "it does not start")
    secret.write_text("new")
    return within(20, lambda: key() == "new")


if CONTROL:
    with Rig(jar, 26800, "--secret", f"key={secret}"):
        changed = changes()
else:
    dev = subprocess.Popen(["./holdfast", "dev", jar, "--dir", folder / "dev", "--base-port", str(port), "--secret", f"key={secret}"])
    try:
        changed = changes()
    finally:
        dev.terminate()
        dev.wait()
verdict([] if changed else ["OLD SECRET: the application still has it 20 s after its file was replaced"])
