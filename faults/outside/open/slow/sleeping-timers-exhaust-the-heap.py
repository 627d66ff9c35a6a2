"""Many small objects each set one timer for a month ahead, as each room of the chat example does, and are never used again.
No node may run out of heap, or tell its operator that it all but has.

server/README.md gives each thing that a node holds a share of its heap, and the guide says that a timer fires whether its object is in memory or not.
The heap is 160 MB, and one node of three is down, only to keep the run short. The control makes as many objects with a counter in place of the timer.
"""

import itertools
import re
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from staging.rig import Rig, lab, staged, verdict

OBJECTS, BATCH, SECONDS, ROUTE = 720_000, 100, 240, "count" if "--control" in sys.argv else "remind"
MORE = """static final class Cart { final Timers timers; final Counter visits;
  Cart(Context self) { timers = self.timers("silence", _ -> self.delete()); visits = self.counter("visits"); }
  Reply remind(Request r) { timers.set("month", Duration.ofDays(30)); return Reply.noContent(); }
  Reply count(Request r) { visits.next(); return Reply.noContent(); } }"""
DEFINE = 'app.type("cart", Cart::new).post("/carts/{id}/remind", Cart::remind).post("/carts/{id}/count", Cart::count);'

with Rig(lab(MORE=MORE, DEFINE=DEFINE), 27180, "--shards", 64, heap="160m") as rig:
    staged(rig.whole(), "the cluster is not well")
    rig.stop("n1")
    began, numbers = time.monotonic(), iter(range(OBJECTS))
    logs, full = [*Path(rig.dir).glob("*.log"), *Path(rig.dir).glob("logs/*")], {}

    def goes_on():
        for log in logs:
            if "The heap has all but run out" in log.read_text():
                full.setdefault(log.name, time.monotonic())
        return len(rig.up()) == 2 and time.monotonic() < min([began + SECONDS, *(since + 30 for since in list(full.values()))])

    def make(node):
        made, wanted, link = 0, [], None
        while goes_on() and (wanted := wanted + list(itertools.islice(numbers, BATCH - len(wanted)))):
            try:
                if not link:
                    link = socket.create_connection(("127.0.0.1", rig.port(node)), 15)
                    answers = link.makefile("rb")
                link.sendall(
                    "".join(f"POST /carts/{n:0120}/{ROUTE} HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n" for n in wanted).encode()
                )
                refused = []
                for n in wanted:
                    head = b"".join(itertools.takewhile(bytes.strip, answers))
                    if not head:
                        raise ConnectionError
                    if head[9:12] != b"204":
                        refused.append(n)
                        answers.read(int(re.search(rb"(?i)content-length: *(\d+)", head)[1]))
                made += len(wanted) - len(refused)
                wanted = refused
                if refused:
                    time.sleep(0.02)
            except OSError:
                link = None
                time.sleep(0.2)
        return made

    with ThreadPoolExecutor(8) as pool:
        made = sum(pool.map(make, rig.up() * 4))
    dead = [n for n in ("n2", "n3") if n not in rig.up()]
    print(f"{made} objects were made in {time.monotonic() - began:.0f} s; nodes that died by themselves: {dead}")
    rig.grep("OutOfMemory")
    staged(dead or full or made == OBJECTS, "the machine was too slow to make all the objects")
verdict(
    [f"CRASH: {len(dead)} of 2 nodes died of {made} idle objects"] * bool(dead)
    + [f"FULL: {name} says after {since - began:.0f} s that its heap has all but run out" for name, since in full.items()]
)
