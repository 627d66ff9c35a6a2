"""A cluster of bc375ac0, which `holdfast version` calls 0.1.0 with format 6, is stopped and started on this build. It must keep its records
and timers, or be refused.

CHANGELOG: "From a build that `holdfast version` calls 0.1.0, restart the nodes in turn." Promised: "A data folder of an earlier build opens
whole, with its keys,
timers, messages and open calls". Promised: confirmed data "is never lost". The control starts it on the build that it had.
"""

from staging.releases import CONTROL, NEW, Release, earlier
from staging.rig import verdict, within
from staging.versions import jar, read, saved

app = jar("""record Bid(String bidder, long amount) {}
  static final class Lot { final Cell<Bid> best; final Counter closed; final Timers timers;
    Lot(Context self) { best = self.cell("best", Bid.class); closed = self.counter("closed"); timers = self.timers("t", _ -> closed.next()); }
    Reply bid(Bid bid) { best.set(bid); timers.set("close", Duration.ofSeconds(10)); return Reply.noContent(); } }
  public void define(Definition app) { app.type("lot", Lot::new).post("/lots/{id}", Bid.class, Lot::bid)
    .get("/lots/{id}", (lot, _) -> Reply.ok(lot.best.get().orElseThrow())).get("/lots/{id}/closed", (lot, _) -> Reply.ok(lot.closed.get())); }""")
before, BID = earlier("bc375ac0"), {"bidder": "b1", "amount": 30}
with Release(before, app, 20000, "--shards", 1) as old:
    saved(old, "/lots/a", BID)
with Release(before if CONTROL else NEW, app, 20000, folder=old.dir, may_fail=True) as c:
    if not c.nodes:
        with Release(before, app, 20000, folder=old.dir) as back:
            verdict(["LOST: the folder was refused, and cannot be used again"] * (read(back, "/lots/a") != (200, BID)))
    fired = within(25, lambda: read(c, "/lots/a/closed") == (200, 1), 1)
    got = read(c, "/lots/a")
    print(*c.logged("MalformedException")[:1])
    print("status exits with", c.run("status")[0])
    verdict(
        [f"LOST: the confirmed bid is read as {got}"] * (got != (200, BID)) + ["TIMER: it has not fired 15 s after its time"] * (not fired)
    )
