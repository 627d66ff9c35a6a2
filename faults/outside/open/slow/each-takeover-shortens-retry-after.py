"""A bank tells one charge to wait for 150 s, and fails other charges of the same kiosk with a plain 500. Meanwhile the kiosk changes hands
several times, each over ten seconds after the refusal. The charge must wait.

The guide: a call is retried "no sooner than its Retry-After". The known issues allow a new owner "up to four seconds".
The control has no takeover.
"""

import signal
import time

from staging.kiosk import CONTROL, Bank, Kiosks
from staging.rig import staged, verdict, within

WAIT = 150
bank = Bank(lambda name, _: (429, {"Retry-After": WAIT}, b"") if name == "patient" else (500, {}, b""))
with Kiosks() as rig:
    for name in ["patient", *range(20)]:
        rig.change("n1", "POST", f"/kiosks/k/calls/{name}")
    came, takeovers = staged(within(5, lambda: bank.came["patient"]), "no charge came"), 0
    time.sleep(12)
    while not CONTROL and takeovers < 10 and len(came) < 2:
        old = rig.owner("k")
        other = next(n for n in rig.nodes if n != old)
        rig.freeze(old)
        rig.change(other, "GET", "/kiosks/k")
        rig.tell(old, signal.SIGCONT)
        takeovers += 1
        time.sleep(6)
    staged(within(WAIT + 30, lambda: len(came) > 1), "the charge was never repeated")
    early = came[0] + WAIT - came[1]
    print(f"after {takeovers} takeovers, the repeat came {came[1] - came[0]:.1f} s after a Retry-After of {WAIT}")
verdict([f"EARLY: the charge was repeated {early:.0f} s before its Retry-After"] if early > 5 else [])
