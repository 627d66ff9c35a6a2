"""After a rollback, 300 carts wait for the newer jar, since each has a due timer that the older one lacks. Clients go on asking them for a while, and leave.
Objects of another type, which both jars know alike, must still be served.

docs/architecture.md: "whoever needs little always finds room". CHANGELOG.md: a request whose client has left is dropped.
In the control the carts' timers are not due yet.
"""

import collections
import re
import signal
import socket
import sys
import time

from staging.lib import reset
from staging.rig import Rig, lab, staged, verdict, within

CONTROL, CARTS = "--control" in sys.argv, 300
MORE = r"""static final class Cart { final Counter items; Timers reminders;
  Cart(Context self) { items = self.counter("items"); /*NEWER*/ }
  Reply add(Request r) { if (reminders != null) reminders.set("remind", Duration.ofSeconds(r.query("in", 0, 0, 99999))); return Reply.ok(items.next()); } }
static final class Till { final Counter sales; Till(Context self) { sales = self.counter("sales"); } }"""
DEFINE = """app.type("cart", Cart::new).post("/carts/{id}", Cart::add).get("/carts/{id}", (c, _) -> Reply.ok(c.items.get()));
  app.type("till", Till::new).post("/tills/{id}", (t, _) -> Reply.ok(t.sales.next()));"""
older, newer = lab(MORE=MORE, DEFINE=DEFINE), lab(MORE=MORE, DEFINE=DEFINE, NEWER='reminders = self.timers("reminders", _ -> {});')
with Rig(older, 26300, heap="256m") as rig:

    def run(jar):
        for n in rig.nodes:
            rig.stop(n, signal.SIGTERM)
            rig.set_flag(n, "--app", jar)
            rig.restart(n)
            staged(rig.whole(), "a restart did not end")

    run(newer)
    for c in range(CARTS):
        staged(within(30, lambda: rig.ask("n1", "POST", f"/carts/{c}?in={9999 if CONTROL else 30}")[0] == 200), "a cart could not be made")
    due = time.monotonic() + 30
    for n in rig.nodes:
        rig.stop(n)
        rig.set_flag(n, "--app", older)
    for n in rig.nodes:
        rig.restart(n)
    staged(rig.whole(), "the rollback did not end")
    time.sleep(max(0, due + 2 - time.monotonic()))
    for size in 6000, 6000, 3000, 3000, 1000, 1000:
        links = []
        for n in list(rig.nodes) * 4:
            links.append(socket.create_connection(("127.0.0.1", rig.port(n))))
            links[-1].settimeout(5)
            try:
                links[-1].sendall(
                    b"".join(
                        b"POST /carts/%d HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n" % (c, size) + b" " * size for c in range(CARTS)
                    )
                )
            except OSError:
                pass
        time.sleep(11)
        for link in links:
            reset(link)
    time.sleep(20)
    staged(len(rig.up()) == 3, "a node died")
    answers = collections.Counter()
    for t in range(120):
        status, body = rig.ask(f"n{t % 3 + 1}", "POST", f"/tills/{t}", {"note": "x" * 1000})
        answers[status, body.get("reason") if isinstance(body, dict) else None] += 1
    print("20 s after the last client of a cart has left, the tills answer", dict(answers))
    for n in rig.nodes:
        print(n, re.findall(r"(?m)^holdfast_\w*waiting\w* \S+", rig.ask(n, "GET", "/metrics", kind="admin")[1].decode()))
refused = 120 - answers[200, None]
verdict([f"HANG: an idle cluster refuses {refused} of 120 objects that need no other jar"] if refused else [])
