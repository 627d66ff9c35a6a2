package com.example;

import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;

final class Auction {
  record Bid(String bidder, long amount) {}

  static final Feed<Bid, Bid> LEAD = Feed.json("lead", Bid.class, Bid.class, (_, bid) -> bid);

  private final Cell<Bid> best;
  private final Publisher<Bid> watchers;

  Auction(Context self) {
    best = self.cell("best", Bid.class);
    watchers = self.publisher(LEAD, best::get);
  }

  Reply bid(Bid bid) {
    if (bid.amount() <= best.get().map(Bid::amount).orElse(0L)) {
      return Reply.problem(409, "too_low", "Bid more than the best bid.");
    }
    best.replace(bid); // applied at once, and the next bid need not wait
    watchers.publish(bid); // pushed once a majority has it on disk
    return Reply.created(bid); // answered then too, and never before
  }

  Reply read(Request request) {
    return best.get().map(Reply::ok).orElse(Reply.notFound("Nobody has bid yet."));
  }
}
