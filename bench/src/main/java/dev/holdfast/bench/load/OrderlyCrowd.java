package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Seating;
import dev.holdfast.bench.plan.Traffic;
import java.util.SplittableRandom;

/** Buyers who each ask for one seat that nobody else wants. */
final class OrderlyCrowd implements Crowd {
  private final Seating seating;
  private final Traffic traffic;
  private final int lane;
  private final SplittableRandom random;
  private final int[] holdsByShow;

  OrderlyCrowd(Plan plan, Seating seating, Traffic traffic, int lane, SplittableRandom random) {
    this.seating = seating;
    this.traffic = traffic;
    this.lane = lane;
    this.random = random;
    this.holdsByShow = new int[traffic == Traffic.HOT ? 1 : plan.others().shows() + 1];
  }

  @Override
  public Request next(long dueMicros) {
    int show = traffic == Traffic.HOT ? Plan.HOT_SHOW : seating.drawOtherShow(random);
    var pick = seating.pick(show, lane, holdsByShow[show]++);
    return new Request.Hold(
        show, Buyer.of(dueMicros, lane, pick.declined()), Block.of(pick.seat(), 1));
  }
}
