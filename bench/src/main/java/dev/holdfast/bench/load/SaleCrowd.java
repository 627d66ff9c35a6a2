package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Mix;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Venue;
import java.util.List;
import java.util.SplittableRandom;

/** The buyers of a sale, who go to whichever dates are on sale. */
final class SaleCrowd implements Crowd {
  private final Dates dates;
  private final int lane;
  private final List<DateCrowd> crowds;

  SaleCrowd(Venue venue, Mix mix, int lane, SplittableRandom random) {
    this.dates = venue.dates();
    this.lane = lane;
    this.crowds =
        dates.shows().mapToObj(show -> new DateCrowd(venue, mix, show, lane, random)).toList();
  }

  @Override
  public Request next(long dueMicros) {
    return crowdOf(dates.showAt(dueMicros, Buyer.of(dueMicros, lane, false))).next(dueMicros);
  }

  @Override
  public void granted(int show, Request.Grant grant) {
    crowdOf(show).granted(show, grant);
  }

  private DateCrowd crowdOf(int show) {
    return crowds.get(Plan.HOT_SHOW - show);
  }
}
