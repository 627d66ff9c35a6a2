package com.example;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;

public final class Auctions implements Application {
  @Override
  public void define(Definition app) {
    app.type("auction", Auction::new)
        .post("/auctions/{id}/bids", Auction.Bid.class, Auction::bid)
        .get("/auctions/{id}", Auction::read)
        .watch("/auctions/{id}/watch", Auction.LEAD)
        .list("/auctions");
  }
}
