#!/usr/bin/env python3
"""A call that no timer guards must wait on disk, and get no buyer refused until its destination's backlog is full.

Each hold makes a charge, which its timer names, and posts a mail, which no timer names. The provider answers at once.
The mail service is declared to take 20 a second. With --down it has no limit, and refuses every connection.
With --control the same mail is posted a turn later, by the charge's handler.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import sys

from staging.checkout import Buyers, Name, Provider
from staging.rig import Rig, staged
from staging.versions import jar

IS_DOWN, IS_CONTROL = "--down" in sys.argv, "--control" in sys.argv
RATE, SECONDS = (700, 32) if IS_DOWN else (200, 15)
SHOW = """record Charge(String show, String hold, String buyer) {}
  record Mail(String hold) {}
  record Held(String hold) {}
  static final class Show { final String id; final Counter holds; final Timers expiry; final Calls<Charge> charges; final Calls<Mail> mails;
    Show(Context self) {
      id = self.id();
      holds = self.counter("holds");
      expiry = self.timers("expiry", _ -> {});
      mails = self.calls("mails", "mail", Mail.class, Void.class, (_, _) -> {});
      charges = self.calls("charges", "payments", Charge.class, Void.class, (charge, _) -> {
        String hold = charge.hold();
        expiry.cancel(hold);
        /*LATER*/ }); }
    Reply hold(Request request) {
      String hold = "h" + holds.next();
      expiry.set(hold, Duration.ofSeconds(30), List.of(charges.start("/charges", new Charge(id, hold, "b"))));
      /*AT_ONCE*/
      return Reply.created(new Held(hold)); } }
  public void define(Definition app) {
    app.destination(Destination.at("payments", URI.create("/*PAYMENTS*/")));
    app.destination(Destination.at("mail", URI.create("/*MAIL*/"))/*LIMIT*/);
    app.type("show", Show::new).post("/shows/{id}/holds", Show::hold); }"""


async def approve(_: Name) -> int:
    return 200


async def main() -> int:
    bank, post = Provider(approve), Provider(approve)
    marks = {
        "PAYMENTS": await bank.listen(h2c=True),
        "MAIL": await post.listen(h2c=True),
        "LIMIT": "" if IS_DOWN else ".withRatePerSecond(20)",
        "LATER" if IS_CONTROL else "AT_ONCE": 'mails.post("/mails", new Mail(hold));',
    }
    app = jar(SHOW, **marks)
    with await asyncio.to_thread(Rig, app, 21000, "--shards", 3, heap="600m") as rig:
        if IS_DOWN:
            post.server.close()
        buyers = Buyers([rig.port(it) for it in rig.nodes])
        await buyers.crowd("gala", RATE, SECONDS - 5)
        last = await buyers.crowd("gala", RATE, 5)
        await asyncio.sleep(3)
    granted, ends = sum(it.status == 201 for it in buyers.asks), collections.Counter(it.status for it in last)
    staged(ends.keys() <= {201, 429} and len(bank.approved) == granted, f"something else went wrong: {ends}")
    print(f"{granted} of {len(buyers.asks)} holds were granted, and all were charged. The last five seconds had {dict(ends)}")
    return int(ends[429] > len(last) / 20)


sys.exit(asyncio.run(main()))
