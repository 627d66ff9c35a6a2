"""Visitors each make three requests and then keep their connections open, as browsers do. Once a node is at its limit, the idlest must make way for newcomers.

docs/security.md, of the limit on connections: "the idlest closes, or else 429". server/README: a newcomer "gets 429 if none is idle".
Promised: "Any node answers any request". The nodes have heaps of 256 MB, so that a few thousand visitors are enough.
In the control each visitor makes one request.
"""

import collections
import http.client
import resource
import sys
import time

from staging.rig import BOXES, Rig, lab, staged, verdict

REQUESTS, VISITORS, NEWCOMERS = 1 if "--control" in sys.argv else 3, 3200, 100
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
staged(resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 2 * VISITORS, "the limit on open files is too low")
left_open = []


def visit():
    link = http.client.HTTPConnection("127.0.0.1", rig.port("n1"), timeout=15)
    try:
        for _ in range(REQUESTS):
            link.request("GET", "/boxes/b")
            answer = link.getresponse()
            answer.read()
            if answer.status != 200:
                link.close()
                return answer.status
    except (OSError, http.client.HTTPException):
        link.close()
        return "closed"
    left_open.append(link)
    return 200


with Rig(lab(**BOXES), 25100, "--set", "provider=http://127.0.0.1:25199", heap="256m") as rig:
    rig.get("/boxes/b")
    crowd = collections.Counter(visit() for _ in range(VISITORS))
    staged(crowd[200] > 2000, f"too few visitors were served: {crowd}")
    time.sleep(10)
    late = collections.Counter((time.sleep(0.2), visit())[1] for _ in range(NEWCOMERS))
    probes = [rig.ask("n1", "GET", f"/health/{it}", kind="admin")[0] for it in ("ready", "spare")]
    print(
        f"the crowd got {dict(crowd)}; after it had been idle for 10 s, five newcomers a second got {dict(late)}; the probes say {probes}"
    )
verdict(
    [f"SHUT OUT: {NEWCOMERS - late[200]} of {NEWCOMERS} newcomers were refused by a node whose every connection was idle"]
    if late[200] < 0.9 * NEWCOMERS
    else []
)
