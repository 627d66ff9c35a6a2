package dev.holdfast.bench.load;

import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Mix;
import dev.holdfast.bench.plan.Plan;
import java.util.SplittableRandom;

/**
 * Pages through the holds of the date that is on sale. Half of its pages continue a walk from the
 * start, which begins again when it gets to the end, and half are at the newest end.
 */
final class BackOffice implements Crowd {
  /** A hold makes about this many versions: itself, and the provider's verdict. */
  private static final int VERSIONS_PER_HOLD = 2;

  private final Dates dates;
  private final Mix.Office office;
  private final SplittableRandom random;
  private int show = Plan.HOT_SHOW;
  private long walkedTo;
  private long newestVersion;

  BackOffice(Dates dates, Mix.Office office, SplittableRandom random) {
    this.dates = dates;
    this.office = office;
    this.random = random;
  }

  @Override
  public Request next(long dueMicros) {
    if (dates.showAt(dueMicros) != show) {
      show = dates.showAt(dueMicros);
      walkedTo = 0;
      newestVersion = 0;
    }
    // Even on a logarithmic scale: small pages are commoner than large ones.
    double ratio = (double) office.largestPage() / office.smallestPage();
    int limit = (int) Math.round(office.smallestPage() * Math.pow(ratio, random.nextDouble()));
    long newest = Math.max(0, newestVersion - (long) limit * VERSIONS_PER_HOLD);
    return new Request.ReadPage(show, random.nextBoolean() ? walkedTo : newest, limit);
  }

  @Override
  public void paged(Request.ReadPage page, long lastHeldAt, long version) {
    if (page.show() != show) return;
    newestVersion = Math.max(newestVersion, version);
    if (page.after() == walkedTo) walkedTo = lastHeldAt;
  }
}
