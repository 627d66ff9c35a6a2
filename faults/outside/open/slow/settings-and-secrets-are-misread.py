"""A node is started with settings and secrets as people and their editors write them. Each must be read as it was meant, or be refused in
words that lead to the cause.

docs/running.md gives the file's form as `set.key = value`, and says of exit status 2 that it is "a bad setting".
The control has the same values in plain form.
"""

import random
import re
import signal
from pathlib import Path

from staging.authors import CONTROL, IMPORTS, jar_of
from staging.lib import scratch
from staging.rig import Rig, staged, verdict, within

jar = jar_of(
    "Shop",
    {
        "Shop.java": IMPORTS
        + """
public class Shop implements Application { public void define(Definition app) {
  String value = app.setting("value").orElse(""); app.type("echo", self -> self).get("/echoes/{id}", (_, _) -> Reply.ok(value)); } }"""
    },
)
MARK, folder = b"\xef\xbb\xbf", scratch()
SECRET = f"secret.value = {folder}/hook.key\n".encode()
# The form, the settings, the secret, and what a refusal must mention.
FORMS = (
    [("a plain setting", b"# The shop.\r\nset.value = abc\r\n", b"", "^$"), ("a plain secret", SECRET, b"abc\r\n", "^$")]
    if CONTROL
    else [
        ("a comment after a value", b"set.value = abc  # since May\n", b"", "line 1"),
        ("a value in quotes", b'set.value = "abc"\n', b"", "line 1"),
        ("settings with a byte order mark", MARK + b"# The shop.\nset.value = abc\n", b"", "(?i)byte.order|BOM|UTF"),
        ("a secret with a byte order mark", SECRET, MARK + b"abc\r\n", "hook.key|secret"),
        ("a secret in UTF-16", SECRET, "abc\r\n".encode("utf-16"), "hook.key|secret"),
        ("a secret of random bytes", SECRET, random.Random(1).randbytes(32), "hook.key|secret"),
    ]
)
broken = []
with Rig(jar, 26600) as rig:
    rig.nodes["n1"]["command"] += ["--config", str(folder / "node.conf")]

    def own():
        return next((f"e{i}" for i in range(60) if rig.where("echo", f"e{i}").get("owner") == "n1"), None)

    for form, settings, secret, cause in FORMS:
        if "n1" in rig.up():
            rig.stop("n1", signal.SIGTERM)
        (folder / "node.conf").write_bytes(settings)
        (folder / "hook.key").write_bytes(secret)
        log = Path(rig.dir) / "n1.again.log"
        log.write_text("")
        rig.restart("n1")
        staged(
            within(60, lambda: "n1" not in rig.up() or rig.ask("n1", "GET", "/health/ready", kind="admin")[0] == 200),
            "n1 neither starts nor stops",
        )
        if "n1" in rig.up():
            value = staged(within(60, lambda: (id := own()) and rig.get("/echoes/" + id)), "n1 owns no object")
            print(f"{form}: read as {value!a}")
            if value != "abc" and "random" not in form:
                broken.append(f"MISREAD: {form} gives {value!a}, with no warning")
        else:
            said = log.read_text().strip()
            print(f"{form}: status {rig.extra[-1].wait()}, {said!a}")
            if not re.search(cause, said):
                broken.append(f"NO CAUSE: {form} is refused with {said!a}")
verdict(broken)
