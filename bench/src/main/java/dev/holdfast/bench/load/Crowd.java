package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Seating;
import dev.holdfast.bench.plan.Traffic;
import java.util.SplittableRandom;

/** Decides what one lane's buyers ask for. */
interface Crowd {
  Request next(long dueMicros);

  default void granted(Request.Grant grant) {}

  static Crowd of(Plan plan, Seating seating, Traffic traffic, int lane) {
    var random = new SplittableRandom(Hashes.mix(lane * 2L + traffic.ordinal()));
    return traffic == Traffic.HOT && plan.hot().contested()
        ? new RushingCrowd(plan.hot().seats(), lane, random)
        : new OrderlyCrowd(plan, seating, traffic, lane, random);
  }
}
