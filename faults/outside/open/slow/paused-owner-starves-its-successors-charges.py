"""A show's owner is paused for 15 s in a sale that needs two thirds of the connections that its provider allows. The holds that its
successor grants must be charged in time.

Brief: "An owner paused for 15 seconds". Promised: "Service returns by itself". It is the default sale's ratio at a fortieth of its rate.
The provider approves every charge that reaches it. Refusing holds that cannot be charged would pass too. The control's provider has no cap.
"""

import re
import signal
import subprocess
import time

from staging.charging import CONTROL, Counter, expired, now
from staging.rig import Rig, staged, verdict
from staging.sale import say
from staging.tickets import larkfield

RATE, DELAY, CAP, HOLD_SECONDS = 500, 0.4, 300, 10
counter = Counter(25190, DELAY, **{} if CONTROL else {"cap": CAP})
with Rig(larkfield(), 25100, *counter.flags, heap="1g") as rig:

    def connections():
        pids = re.findall(
            r"pid=(\d+)", subprocess.run("ss -Htnp state established dport = :25190".split(), capture_output=True, text=True).stdout
        )
        return {n: pids.count(str(it["pid"])) for n, it in rig.nodes.items()}

    owner = counter.open(rig, HOLD_SECONDS)
    counter.climb(RATE)
    began = now()
    counter.watch(10, "calm")
    staged(rig.where("show", "hot")["owner"] == owner, "the show has moved")
    rig.tell(owner, signal.SIGSTOP)
    paused = now()
    counter.watch(15, f"{owner} is paused")
    say("connections to the provider:", connections())
    rig.tell(owner, signal.SIGCONT)
    woke = now()
    counter.watch(15, "awake")
    counter.rate = 0
    time.sleep(1)
    counter.read_states(rig)
staged(not expired(counter.made(began, paused - 2)), "holds expired before the pause")
during = counter.made(paused, woke)
print(f"{expired(during)} of the pause's {len(during)} holds expired")
staged(during, "nobody took over")
verdict(
    [f"EXPIRED: {expired(during)} of the {len(during)} holds that were granted in the pause expired, though the provider was well"]
    * (expired(during) > len(during) / 50)
)
