"""A service takes no connections for a few seconds, and meanwhile the token's file is replaced. The attempts that then leave must have the new token.

Promised: "Every attempt has its destination's present credential. Each node reads the file every second." Destination: a node "adds the
header as an attempt leaves".
The service is out of reach for five seconds more after the replacement. It answers the old token with 401, which this destination takes as the end of a call.
In the control the file is replaced two seconds before the calls are made.
"""

import collections
import time

from staging.errands import (
    CONTROL,
    Service,
    cut_off,
    ends,
    errands,
    reconnect,
    response,
    start,
)
from staging.lib import scratch
from staging.rig import Rig, staged, verdict, within

CALLS, token = 20, scratch() / "token"


def replace():
    token.with_suffix(".new").write_text("new\n")
    token.with_suffix(".new").rename(token)
    return time.monotonic()


token.write_text("old\n")
service = Service(24890, lambda it: response(200 if it.headers["authorization"] == "Bearer new" else 401))
with Rig(
    errands(f'.withBearerToken(java.nio.file.Path.of("{token}")).withAnswers(status -> status < 500)'),
    24800,
    "--set",
    "service=" + service.url,
) as rig:
    rig.get("/errands/e")
    cut_off(service)
    if CONTROL:
        replaced = replace()
        time.sleep(2)
    start(rig, "e", *map(str, range(CALLS)))
    time.sleep(1)
    if not CONTROL:
        replaced = replace()
    time.sleep(5)
    reconnect()
    staged(within(40, lambda: len(ends(rig, "e")) == CALLS), "not every call ended")
    print("the calls ended with", dict(collections.Counter(it["status"] for it in ends(rig, "e").values())))
verdict(
    [
        f"STALE: {it.path} left with the old token {it.at - replaced:.1f} s after its file was replaced"
        for it in service.attempts
        if it.headers["authorization"] != "Bearer new" and it.at > replaced + 3
    ]
)
