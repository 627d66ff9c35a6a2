"""The command that writes a `--secret`'s file fails, and leaves it empty. Running nodes refuse that value. Then a node restarts, and must not take it either.

Promised: "A stranger gets 401 on any node". The node may refuse to start, or start without the empty key.
In the control the file stays as it was.
"""

import os
import signal
import time

from staging.authors import CONTROL, IMPORTS, jar_of
from staging.lib import scratch
from staging.rig import Rig, staged, verdict, within

jar = jar_of(
    "Shop",
    {
        "Shop.java": IMPORTS
        + """
public class Shop implements Application {
  public void define(Definition app) {
    byte[] key = app.setting("api-key").orElseThrow().getBytes();
    app.authenticator(knock -> knock.header("X-Api-Key").filter(it -> java.security.MessageDigest.isEqual(key, it.getBytes())).map(_ -> "staff"));
    app.type("till", self -> self.counter("n")).post("/tills/{id}", (n, _) -> Reply.ok(n.next())); } }"""
    },
)
secret, KEY = scratch() / "api-key", os.urandom(16).hex()
secret.write_text(KEY + "\n")
with Rig(jar, 26500, "--secret", f"api-key={secret}") as rig:

    def ask(n, key):
        return rig.ask(n, "POST", "/tills/a", headers={"X-Api-Key": key})[0]

    if not CONTROL:
        secret.write_text("")
    time.sleep(4)
    staged([ask("n1", KEY), ask("n1", "")] == [200, 401], "a running node did not keep its key")
    rig.stop("n1", signal.SIGTERM)
    rig.restart("n1")
    staged(within(60, lambda: "n1" not in rig.up() or ask("n1", KEY) in (200, 401)), "n1 neither starts nor stops")
    staff, stranger = ask("n1", KEY), ask("n1", "")
print(f"at the restarted node the right key gets {staff}, and an empty one {stranger}")
verdict(["STRANGER LET IN: the restarted node takes an empty key, which the running nodes refuse"] if stranger == 200 else [])
