"""A provider is down for 70 s, and holds last 30 s. When it returns, the holds that still have over 20 s to live must be charged in time,
since there is room for that.

A known breach, "holds expire while the provider is up", but with an idle show and no cap at the provider. Promised: "Service returns by itself".
The provider takes 4 s, so that 600 holds a second leave Larkfield's 8,192 attempts about as little to spare as a large sale does. No node is hurt.
In the control nobody buys in the outage's first 60 s, so the same holds have no ended ones ahead of them.
"""

import resource
import time

from staging.charging import CONTROL, Counter, expired, now
from staging.rig import Rig, staged, verdict
from staging.tickets import larkfield

RATE, DELAY, HOLD_SECONDS, LEFT = 600, 4, 30, 20
staged(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 19000, "too few files may be open")
counter = Counter(25390, DELAY)
with Rig(larkfield(), 25300, *counter.flags, heap="2g") as rig:
    counter.open(rig, HOLD_SECONDS)
    counter.climb(RATE)
    counter.watch(10, "calm")
    counter.down, counter.rate = True, 0 if CONTROL else RATE
    counter.watch(60, "down", 20)
    counter.rate = RATE
    counter.watch(10, "down")
    counter.down = False
    back = now()
    counter.watch(35, "back")
    counter.rate = 0
    time.sleep(1)
    counter.read_states(rig)
live = counter.made(back - HOLD_SECONDS + LEFT, back)
futile = sum(back <= at < back + LEFT - DELAY and (hold.granted or at) + HOLD_SECONDS < at for at, _, hold in counter.served[:])
print(
    f"{expired(live)} of {len(live)} such holds expired; in the first {LEFT - DELAY} s the provider got {futile} calls about holds that had ended"
)
staged(futile >= expired(live), "there was no room for their charges")
verdict(
    [
        f"EXPIRED: {expired(live)} of the {len(live)} holds that had over {LEFT} s left expired, behind calls about holds that had already ended"
    ]
    * (expired(live) > len(live) / 50)
)
