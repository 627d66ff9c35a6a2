#!/usr/bin/env python3
"""After `calls --end`, an attempt that is under way must have its time, and its answer must be handled.

The provider refuses a charge once, and takes 12 s of its 20 to approve the repeat. Meanwhile an operator ends the call,
and the timer that names it comes due. With --control that timer is an hour away.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import sys

from staging.checkout import Name, Provider, now
from staging.rig import Rig, holdfast, staged
from staging.versions import jar

ORDER = """record Charge(String show, String hold, String buyer) {}
  record Diary(List<String> lines) {}
  static final class Order { final Cell<Diary> diary; final Timers timers; final HttpCaller<String> charges;
    Order(Context self) {
      diary = self.cell("diary", Diary.class);
      timers = self.timers("timers", _ -> note("timer"));
      charges = self.httpCaller("charged", "bank", String.class, (_, result) -> note(result.getClass().getSimpleName())); }
    Diary all() { return diary.get().orElse(new Diary(List.of())); }
    void note(String line) { var lines = new ArrayList<>(all().lines()); lines.add(line); diary.set(new Diary(lines)); }
    Reply pay(Request request) {
      Call charge = charges.start(CallRequest.post("/charges").withJson(new Charge("s", "h", "b")), "");
      timers.set("limit", Duration.ofSeconds(/*SECONDS*/), List.of(charge));
      return read(request); }
    Reply read(Request request) { return Reply.ok(all()); } }
  public void define(Definition app) {
    app.destination(Destination.at("bank", URI.create("/*BANK*/")).withTimeout(Duration.ofSeconds(20)));
    app.type("order", Order::new).post("/orders/{id}", Order::pay).get("/orders/{id}", Order::read); }"""


async def main() -> int:
    attempts: list[float] = []

    async def till(_: Name) -> int:
        attempts.append(now())
        await asyncio.sleep(12 * (len(attempts) > 1))
        return 200 if len(attempts) > 1 else 503

    bank = Provider(till)
    app = jar(ORDER, BANK=await bank.listen(h2c=False), SECONDS="3600" if "--control" in sys.argv else "9")
    with await asyncio.to_thread(Rig, app, 21000, "--shards", 3) as rig:
        staged((await asyncio.to_thread(rig.ask, "n1", "POST", "/orders/o"))[0] == 200, "no order was made")
        began, listed = now(), list[dict[str, str]]()
        while not listed or len(attempts) < 2:
            await asyncio.sleep(0.2)
            listed = (await asyncio.to_thread(rig.ask, "n1", "GET", "/calls", kind="admin"))[1]["calls"]
            staged(now() < began + 8, "the call is not listed")
        code, said = await asyncio.to_thread(holdfast, "calls", "--end=order/o", "--call=" + listed[0]["id"], *rig.admin())
        staged(code == 0 and now() < began + 8.5, "the call was not ended in time: " + said)
        await asyncio.sleep(attempts[1] + 14 - now())
        lines = rig.get("/orders/o")["lines"]
    staged(len(attempts) == 2 and bank.approved, "the provider did not approve on an open connection")
    print("the provider approved within the attempt's time, and the order heard", lines)
    return int("Expired" in lines)


sys.exit(asyncio.run(main()))
