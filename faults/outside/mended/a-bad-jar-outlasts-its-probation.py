#!/usr/bin/env python3
"""A jar that had no traffic in its trial must go back once its first turns fail, whatever harmless thing came between.

The deploy is repeated. With --refused another jar is refused instead, and with --socket a client keeps an idle socket open.
With --control nothing comes between.
"""
import sys
import time

from staging.lib import watch
from staging.rig import Rig, holdfast, staged, verdict
from staging.versions import jar

APPLICATION = """
static final class Till {
  final Counter n;
  final Sockets guests;
  Till(Context self) { n = self.counter("n"); guests = self.sockets("guests", (socket, message) -> {}, socket -> {}); }
  Reply enter(Request r) { /*RING*/ return guests.accept(); }
  Reply ring(Request r) { /*RING*/ return Reply.ok(n.next()); }
}
public void define(Definition app) {
  /*MORE*/
  app.type("till", Till::new).post("/tills/{id}", Till::ring).socket("/tills/{id}/live", Till::enter);
}
"""
failing = jar(APPLICATION, RING='if (r != null) throw new IllegalStateException("a bad release");')

with Rig(jar(APPLICATION), 21000, "--coordinators", 3) as rig:
    if "--socket" in sys.argv:
        idle, greeting = watch(rig.port("n1"), "/tills/idle/live")
        staged("101" in greeting, greeting)
    code, said = holdfast("deploy", failing, *rig.admin())
    print(said)
    staged(code == 0, "the deploy stopped")
    if "--refused" in sys.argv:
        staged(holdfast("deploy", jar(APPLICATION, MORE='app.type("other", Till::new);'), *rig.admin())[0] == 1, "it was not refused")
    elif not sys.argv[1:]:
        staged(holdfast("deploy", failing, *rig.admin())[0] == 0, "the repeat failed")
    time.sleep(8)
    statuses = []
    for till in range(60):
        statuses.append(rig.ask("n1", "POST", f"/tills/t{till}")[0])
        time.sleep(0.3)
    code = holdfast("status", *rig.admin())[0]
print(statuses.count(500), "of", len(statuses), "requests got 500, and status exits with", code)
verdict(["STAYS: no request to the jar has ever succeeded, and it has not gone back"] * (200 not in statuses))
