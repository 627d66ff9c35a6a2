package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Accounts;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Seating;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.plan.Venue;
import java.util.SplittableRandom;

/** Buyers who each ask for one seat that nobody else wants. */
final class OrderlyCrowd implements Crowd {
  private final Seating seating;
  private final Accounts accounts;
  private final Traffic traffic;
  private final int lane;
  private final SplittableRandom random;
  private final int[] holdsByShow;

  OrderlyCrowd(Venue venue, Traffic traffic, int lane, SplittableRandom random) {
    this.seating = venue.seating();
    this.accounts = traffic == Traffic.HOT ? venue.accounts() : venue.otherAccounts();
    this.traffic = traffic;
    this.lane = lane;
    this.random = random;
    this.holdsByShow = new int[traffic == Traffic.HOT ? 1 : venue.plan().others().shows() + 1];
  }

  @Override
  public Request next(long dueMicros) {
    int show = traffic == Traffic.HOT ? Plan.HOT_SHOW : seating.drawOtherShow(random);
    var pick = seating.pick(show, lane, holdsByShow[show]++);
    long buyer = Buyer.of(dueMicros, lane, pick.declined());
    return new Request.Hold(show, buyer, Block.of(pick.seat(), 1), accounts.of(show, buyer), false);
  }
}
