"""A destination allows ten attempts a second, and takes no connections for six seconds. It must not then get all that has gathered at once.

Promised: a destination's "rate [is] kept to on each node", counted at the service. All calls are one object's. The control's service is never out of reach.
"""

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
from staging.rig import Rig, staged, verdict, within

RATE, CALLS = 10, 120
service = Service(25390, lambda _: response(200))
with Rig(errands(f".withRatePerSecond({RATE})"), 25300, "--set", "service=" + service.url) as rig:
    rig.get("/errands/e")
    if not CONTROL:
        cut_off(service)
    start(rig, "e", *map(str, range(CALLS)))
    time.sleep(6)
    if not CONTROL:
        reconnect()
    staged(within(60, lambda: len(ends(rig, "e")) == CALLS), "not every call ended")
most = max(sum(first.at <= it.at < first.at + 1 for it in service.attempts) for first in service.attempts)
print("the most attempts in one second:", most)
verdict([f"RATE: the service got {most} attempts in one second, where {RATE} are allowed"] * (most > 3 * RATE))
