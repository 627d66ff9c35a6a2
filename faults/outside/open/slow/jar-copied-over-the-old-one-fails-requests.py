"""An operator copies the next jar over the file that `--app` names, as `cp` and `scp` do, and then restarts the nodes in turn. Requests must go on working.

Promised: "Nodes may be restarted in turn on a new jar ... with nothing migrated or lost." Both jars have the same working route, so its
answer is never a 500 that is kept.
In the control the new jar is moved into place.
"""

import collections
import os
import random
import shutil
import signal
import sys

from staging.rig import Rig, lab, staged, verdict, within

SHOP = """record Refund(long cents) {} record Receipt(long number, long cents) {}
static final class Shop { final Counter n; Shop(Context self) { n = self.counter("n"); }
  Reply sell(Request r) { return Reply.ok(n.next()); }
  Reply refund(Request r) { return Reply.ok(new Receipt(n.next(), r.body(Refund.class).cents())); } }"""
ROUTES = 'app.type("shop", Shop::new).post("/shops/{id}/sales", Shop::sell).post("/shops/{id}/refunds", Shop::refund)'
jar = lab(MORE=SHOP, DEFINE=ROUTES + ";")
next_jar = lab(
    MORE=SHOP + "record Count(long n) {}", DEFINE=ROUTES + '.get("/shops/{id}", (shop, _) -> Reply.ok(new Count(shop.n.get())));'
)


def post(what):
    """Sends each of 30 shops one request under a key, until it has an answer that is not to be retried, and counts the statuses."""

    def settle(shop):
        def attempt():
            return rig.ask(random.choice(rig.up()), "POST", f"/shops/s{shop}/{what}", {"cents": 500}, {"Idempotency-Key": what})[0]

        return within(30, lambda: (status := attempt()) not in (0, 429, 503) and status) or "none"

    return dict(collections.Counter(map(settle, range(30))))


with Rig(jar, 25400, "--set", "provider=http://127.0.0.1:25499") as rig:
    staged(post("sales") == {200: 30}, "the sales failed")
    (os.replace if "--control" in sys.argv else shutil.copyfile)(next_jar, rig.flag("n1", "--app"))
    before = post("refunds")
    for n in list(rig.nodes):
        rig.stop(n, signal.SIGTERM)
        rig.restart(n)
        staged(rig.whole() and n in rig.up(), n + " did not come back on the new jar")
    after = post("refunds")
    print(f"refunds got {before} before the restarts, and their repeats got {after} once every node ran the new jar")
    rig.grep("Caused by|NoClassDefFound")
verdict(
    []
    if after == {200: 30}
    else [f"FAILED FOR GOOD: requests that both jars can serve got {before}, and still get {after} under their keys"]
)
