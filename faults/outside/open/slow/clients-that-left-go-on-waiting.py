"""Clients ask for a deferred reply, one after another, and each hangs up at once. When they have all gone, the nodes must serve others.

Promised: "All that an outsider makes it hold is under a budget, and comes back when they leave." At most one of them is connected at a time.
The nodes have heaps of 256 MB, so that a few thousand are enough. The control's clients hang up after about a second.
"""

import collections
import socket
import subprocess
import time

from staging.errands import CONTROL, draws
from staging.rig import Rig, staged, verdict

VISITS_PER_NODE, SECONDS_TO_RECOVER = 3200, 60
with Rig(draws(), 24600, heap="256m") as rig:
    staged(rig.ask("n1", "PUT", "/draws/big")[0] == 204, "no draw")
    connected = collections.deque()
    for n in list(rig.nodes) * VISITS_PER_NODE:
        connected.append(socket.create_connection(("127.0.0.1", rig.port(n))))
        try:
            connected[-1].sendall(b"GET /draws/big HTTP/1.1\r\nHost: x\r\n\r\n")
        except OSError:
            pass
        if len(connected) > 1000 * CONTROL:
            connected.popleft().close()
        time.sleep(0.001)
    time.sleep(1)
    [link.close() for link in connected]
    time.sleep(SECONDS_TO_RECOVER)
    others = collections.Counter(rig.ask(n, "GET", f"/draws/other{i}", timeout=3)[0] for i in range(10) for n in rig.nodes)
    ready = [rig.ask(n, "GET", "/health/ready", kind="admin")[0] for n in rig.nodes]
    print(
        "requests to other objects, by status:",
        dict(others),
        "\nsockets whose clients have gone:",
        len(subprocess.getoutput("ss -Htn state close-wait").splitlines()),
    )
    staged(len(rig.up()) == 3, "a node has died")
failed = others.total() - others[200]
verdict(
    [
        (
            f"SHUT: {SECONDS_TO_RECOVER} s after the last client had left, {failed} of {others.total()} requests to other objects "
            f"failed; /health/ready gave {ready}"
        )
    ]
    * (failed > 0)
)
