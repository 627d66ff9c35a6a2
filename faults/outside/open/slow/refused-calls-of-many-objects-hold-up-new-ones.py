"""A provider keeps refusing one charge of each of many shows, and approves all others at once. Those others must not wait behind the refused ones.

Architecture A5: "New calls pass a backlog". Promised: "An object that needs little always finds room."
Twenty other shows then get a hold each, one every two seconds. No node is hurt. The control spreads as many refused charges over a tenth as many shows.
"""

import collections
import json
import time

from staging.errands import CONTROL, Service, response
from staging.rig import staged, verdict, within
from staging.tickets import Venue, holds

REFUSED, HOLD_SECONDS = 24000, 20
provider = Service(
    25090,
    lambda it: (
        response(403)
        if b'"barred' in it.body
        else response(200, b'{"status":"%s"}' % (b"approved" if it.path == "/charges" else b"refunded"))
    ),
)


def insist(requests):
    for _ in range(50):
        got = [it for i in range(0, len(requests), 200) for it in rig.pipeline("n1", requests[i : i + 200])]
        requests = [request for request, (status, _) in zip(requests, got) if status in (429, 503)]
    staged(not requests, "the shows are not served")


with Venue(25000, provider.url, heap="1g") as rig:
    barred, good, made = [f"barred{i}" for i in range(REFUSED // 10 if CONTROL else REFUSED)], [f"good{i}" for i in range(20)], {}
    insist([("PUT", f"/shows/{show}", {"seats": 10, "holdMillis": 3600000}) for show in barred])
    insist([("POST", f"/shows/{show}/holds", {"buyer": "b", "seats": [seat]}) for seat in range(REFUSED // len(barred)) for show in barred])
    time.sleep(10)
    for show in good:
        rig.open(show, 1, HOLD_SECONDS)
        rig.hold(show, "b", 0)
        made[show] = time.monotonic()
        time.sleep(2)

    def came():
        return {
            json.loads(it.body)["show"]: it.at for it in reversed(provider.attempts[:]) if it.path == "/charges" and b'"good' in it.body
        }

    within(60, lambda: len(came()) == len(good), 1)
    time.sleep(1)
    waits, ended = (
        sorted(came().get(show, time.monotonic()) - made[show] for show in good),
        collections.Counter(holds(rig, show)[0]["state"] for show in good),
    )
    print("the first attempts waited, in seconds:", [round(it, 1) for it in waits], dict(ended))
verdict(
    [f"DELAYED: half of the new charges waited over {waits[10]:.0f} s for their first attempt, and {ended['expired']} of 20 holds expired"]
    * (waits[10] > 5)
)
