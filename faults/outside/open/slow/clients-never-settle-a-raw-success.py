"""A change succeeds, and its handler answers with plain text, or with a redirect. The answer is marked `Holdfast-Success: final`.

client/README.md: an answer that is marked final settles a change. The guide: `OutcomeUnknown` means that "no answer came", and its cure is to send
the change again under its key. So neither client may end in `OutcomeUnknown`, `NotRun` or `Refused`. With --control the answer is JSON."""

import time

from staging.rig import Client, Rig, lab, staged, verdict
from staging.talking import CONTROL, HALL, through

bad = []
with Rig(lab(**HALL), 27200) as rig:
    staged(rig.whole() and rig.ask("n1", "POST", "/halls/warm")[0] == 200, "a write failed")
    for kind in "java", "typescript":
        client = Client(kind, rig.urls())
        for route in ["json"] if CONTROL else ["text", "redirect"]:
            staged(
                through(rig.port("n1"), "POST", f"/halls/plain/{route}")[2].get("Holdfast-Success") == "final", "the answer is not marked"
            )
            path, began = f"/halls/{kind}-{route}/{route}", time.monotonic()
            first = client.send("POST", path, {}, patience=10000)
            took = time.monotonic() - began
            again = client.send("POST", path, {}, patience=10000, key=first["key"])["is"] if first["is"] == "unknown" else None
            saved = rig.get(f"/halls/{kind}-{route}")
            print(f"{kind}, {route}: {first} after {took:.1f} s; under its key again: {again}; saved: {saved}")
            staged(saved == [route], "the change was not made once")
            if first["is"] in ("unknown", "notrun", "refused"):
                bad.append(
                    f"{kind.upper()}: a change that was made and answered ({route}) ended as {first['is']} after {took:.0f} s, and its repeat as {again}"
                )
verdict(bad)
