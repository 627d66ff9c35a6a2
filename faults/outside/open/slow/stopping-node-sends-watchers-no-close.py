"""A node gets SIGTERM, as in every rolling deploy. Its watchers must get a close frame (RFC 6455 has 1001 for this), and not what a crash gives them.

Without one, browsers and libraries report 1006, an abnormal end."""

import re
import signal
import time

from staging.lib import watch
from staging.rig import Rig, staged, verdict
from staging.tickets import Till, larkfield

with Rig(larkfield(), 23100, *Till(23149).flags()) as rig:
    staged(rig.ask("n1", "PUT", "/shows/s", {"seats": 9})[0] == 201, "no show")
    k, status = watch(rig.port("n1"), "/shows/s/watch")
    staged("101" in status, status)
    time.sleep(2)
    rig.tell("n1", signal.SIGTERM)
    rest = b""
    while part := k.recv(4096):
        rest += part
    print("the last bytes:", rest[-8:])
verdict([] if re.search(rb"\x88[\x02-\x7d]\x03[\xe8\xe9\xf4\xf5]", rest) else ["1006: the connection ended with no close frame"])
