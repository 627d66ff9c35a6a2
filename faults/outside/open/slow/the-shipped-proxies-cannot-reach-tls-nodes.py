#!/usr/bin/env python3
"""With only their addresses changed, the settings in deploy/proxies must serve nodes that have --tls, as nodes beyond loopback do.

--control starts the nodes without TLS. See journal/bugs/the-shipped-proxies-cannot-reach-tls-nodes.md.
"""
import http.client
import sys
import time

from staging.rig import Rig, verdict
from staging.web import SIGNED_IN, desks, proxy

with Rig(desks(), 24800, *([] if "--control" in sys.argv else ["--tls"])) as rig:
    broken = []
    for kind, port in ("nginx", 24850), ("haproxy", 24851):
        proxy(kind, rig, port, is_shipped=True)
        time.sleep(3)
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
        connection.request("GET", "/desks/d", headers=SIGNED_IN)
        if (status := connection.getresponse().status) != 200:
            broken.append(f"{kind}: it answers {status}")
    verdict(broken)
