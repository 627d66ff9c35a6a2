"""A node with an open socket is killed, and started again. The socket's kiosk then changes hands three times, six seconds apart,
and answers throughout. It must hear of the close within 20 s of the kill.

Sockets: "Every accepted socket's close is handled exactly once, whoever closed it. If its node dies, that takes up to 20 seconds."
The control has no takeover after the kill.
"""

import signal
import time

from staging.kiosk import CONTROL, Kiosks
from staging.lib import watch
from staging.rig import staged, verdict, within

with Kiosks(nodes=4) as rig:
    replicas = rig.where("kiosk", "k")["replicas"]
    entry = next(n for n in rig.nodes if n not in replicas)
    link, said = watch(rig.port(entry), "/kiosks/k/live/guest")
    staged("101" in said, "the socket was refused")
    time.sleep(2.5)
    killed = time.time()
    rig.stop(entry)
    rig.restart(entry)
    for moment in [] if CONTROL else [5, 11, 17]:
        time.sleep(max(0, killed + moment - time.time()))
        old = rig.owner("k", replicas[0])
        rig.freeze(old)
        rig.change(next(n for n in replicas if n != old), "GET", "/kiosks/k")
        rig.tell(old, signal.SIGCONT)
        print(f"{old} was paused at {moment} s, and replaced at {time.time() - killed:.1f} s")
    closes = within(90, lambda: rig.remarks("k", "closed"), 1)
    took = closes[0]["millis"] / 1000 - killed if closes else float("inf")
    print(f"the close was handled after {took:.1f} s")
verdict([f"LATE: the close was handled {took:.0f} s after its node died"] if took > 22 else [])
