"""A provider allows 200 connections, approves each charge at once, and stops answering refunds. The charges must go on.

Promised: "Each kind of call has its own queue and back-off, and leaves an eighth of the concurrency to others. Failing refunds delay no charge."
Six hundred paid holds are released, and then a hundred more are made, five a second. Those need one connection. No node is hurt.
The control's provider takes any number of connections, and its refunds hang too.
"""

import collections
import json
import time

from staging.errands import CONTROL, Service, response
from staging.rig import staged, verdict, within
from staging.tickets import Venue

RELEASED, HOLDS, HOLD_SECONDS = 600, 100, 10
provider = Service(
    24790, lambda it: it.path == "/charges" and response(200, b'{"status":"approved"}'), **{} if CONTROL else {"connections": 200}
)
with Venue(24700, provider.url) as rig:
    rig.open("s", 1000, HOLD_SECONDS)
    first = [rig.hold("s", "early", seat) for seat in range(RELEASED)]
    staged(within(8, lambda: set(rig.states("s").values()) == {"paid"}), "the first holds were not paid")
    staged(
        {status for status, _ in rig.pipeline("n1", [("DELETE", f"/shows/s/holds/{hold}", None) for hold in first])} == {200},
        "a release failed",
    )
    time.sleep(25)
    made = {}  # By now the node has seen two rounds of refunds time out.
    for seat in range(HOLDS):
        made[rig.hold("s", "late", seat)] = time.monotonic()
        time.sleep(0.2)
    time.sleep(HOLD_SECONDS + 2)
    states = rig.states("s")
    came = {json.loads(it.body)["hold"]: it.at for it in reversed(provider.attempts[:]) if it.path == "/charges"}
    waits = sorted(came.get(hold, time.monotonic()) - at for hold, at in made.items())
    ended = collections.Counter(states[hold] for hold in made)
    print(f"charges waited {waits[HOLDS // 2]:.2f} s at the median, and at most {waits[-1]:.2f} s;", dict(ended))
verdict(
    [f"DELAYED: half of the charges waited over {waits[HOLDS // 2]:.1f} s behind refunds"] * (waits[HOLDS // 2] > 2)
    + [f"EXPIRED: {ended['expired']} of {HOLDS} holds expired, though the provider approves every charge at once"] * (ended["expired"] > 0)
)
