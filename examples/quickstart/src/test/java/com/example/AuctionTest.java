package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.example.Auction.Bid;
import dev.holdfast.testkit.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AuctionTest {
  @RegisterExtension final TestCluster cluster = TestCluster.of(new Auctions());

  @Test
  void theBestBidOutlivesItsOwner() {
    cluster.post("/auctions/lamp/bids", new Bid("first", 30));

    cluster.crashOwner();

    assertEquals("too_low", cluster.post("/auctions/lamp/bids", new Bid("second", 20)).code());
    assertEquals(new Bid("first", 30), cluster.get("/auctions/lamp").as(Bid.class));
  }
}
