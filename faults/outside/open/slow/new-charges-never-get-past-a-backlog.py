"""A provider that allows 120 connections is down for 15 s, in a sale that needs 70 of them. Once it is back, new holds must be paid again.

Promised: "After an outage new calls do not wait for the backlog." Promised: "Service returns by itself".
It judges the holds that are made 45 to 60 s after the provider's return. No node is hurt. The control's provider has the same outage and no cap;
with --no-outage it has the cap and no outage.
"""

import sys
import time

from staging.charging import CONTROL, Counter, expired, median, now
from staging.rig import Rig, staged, verdict
from staging.tickets import larkfield

RATE, DELAY, CAP, HOLD_SECONDS = 350, 0.2, 120, 10
counter = Counter(25290, DELAY, **{} if CONTROL else {"cap": CAP})
with Rig(larkfield(), 25200, *counter.flags, heap="1g") as rig:
    counter.open(rig, HOLD_SECONDS)
    counter.climb(RATE)
    began = now()
    counter.watch(5, "calm")
    counter.down = "--no-outage" not in sys.argv
    fell = now()
    counter.watch(15, "down")
    counter.down = False
    back = now()
    counter.watch(70, "back")
    counter.rate = 0
    time.sleep(2)
    counter.read_states(rig)
staged(not expired(counter.made(began, fell - 2)), "holds expired before the outage")
late = counter.made(back + 45, back + 60)
wait = median([(it.charged or now()) - it.asked for it in late] or [0])
print(f"{expired(late)} of {len(late)} holds expired; their charges waited {wait:.2f} s at the median")
verdict(
    [f"EXPIRED: {expired(late)} of the {len(late)} holds that were made 45 to 60 s after the provider's return expired"]
    * (expired(late) > 0)
    + [f"DELAYED: half of their charges waited over {wait:.1f} s"] * (wait > 2)
    + [f"SHUT: only {len(late)} of {15 * RATE} holds were granted then"] * (len(late) < 15 * RATE / 2)
)
