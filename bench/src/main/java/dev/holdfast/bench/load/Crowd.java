package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Hashes;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.plan.Venue;
import java.util.SplittableRandom;

/** Decides what one lane's buyers ask for. */
interface Crowd extends Judge.Listener {
  Request next(long dueMicros);

  static Crowd of(Venue venue, Traffic traffic, int lane) {
    var plan = venue.plan();
    var random = new SplittableRandom(Hashes.mix(seed(traffic, lane)));
    var mix = plan.hot().mix();
    if (mix == null || traffic == Traffic.OTHERS) {
      return traffic == Traffic.HOT && plan.hot().contested()
          ? new RushingCrowd(plan.hot().seats(), lane, random)
          : new OrderlyCrowd(venue, traffic, lane, random);
    }
    if (traffic == Traffic.HOT) return new SaleCrowd(venue, mix, lane, random);
    if (traffic == Traffic.CROWD) return new Onlookers(venue, random);
    if (traffic == Traffic.OFFICE) return new BackOffice(venue.dates(), mix.office(), random);
    return _ -> new Request.ReadAccount(venue.accounts().drawReader(random));
  }

  /** The crowd's lie apart, so that the other traffic is the same with it and without. */
  static long seed(Traffic traffic, int lane) {
    return traffic == Traffic.CROWD
        ? -1L - lane
        : (long) lane * Traffic.CROWD.ordinal() + traffic.ordinal();
  }
}
