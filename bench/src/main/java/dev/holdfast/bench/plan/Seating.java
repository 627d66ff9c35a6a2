package dev.holdfast.bench.plan;

import java.util.SplittableRandom;

/**
 * Sizes each show, and deals its seats out so that every hold can be granted without the lanes
 * talking to each other.
 *
 * <p>A show begins with its preloaded seats. The rest are shuffled and dealt to the lanes in turn.
 * A lane gives three quarters of its seats to buyers whose cards are good, once each. The last
 * quarter goes round and round among buyers who will be declined. One in ten is declined, or as
 * many more as it takes for the good seats to last the run.
 */
public final class Seating {
  private static final double APPROVED_SHARE_MAX = 0.9;

  /** The length of a preloaded hold's record in a listing, near enough. */
  private static final int PRELOADED_HOLD_BYTES = 300;

  private final Plan plan;
  private final Zipf popularity;

  /** A seat, and whether its buyer's card will be declined. */
  public record Pick(int seat, boolean declined) {}

  public Seating(Plan plan) {
    this.plan = plan;
    this.popularity = new Zipf(plan.others().shows(), plan.others().zipf());
  }

  public int drawOtherShow(SplittableRandom random) {
    return popularity.draw(random);
  }

  public int seats(int show) {
    if (show == Plan.HOT_SHOW) return plan.hot().seats();
    double forBuyers = plan.lanes(Traffic.OTHERS) * Math.ceil(holdsPerLaneMax(show) * 4 / 3);
    return (int) Math.min(Plan.SEATS_MAX, preloadedSeats(show) + forBuyers);
  }

  /** Log-normal, with the mean that the plan asks for, and unrelated to the show's popularity. */
  public int preloadedHolds(int show) {
    if (show == Plan.HOT_SHOW || plan.others().objectKb() == 0) return 0;
    double mean = plan.others().objectKb() * 1000.0 / PRELOADED_HOLD_BYTES;
    double factor = Math.exp(new SplittableRandom(show).nextGaussian() - 0.5);
    return (int) Math.min(Math.round(mean * factor), Plan.SEATS_MAX / 2 / Block.SEATS_MAX);
  }

  /** Whether the show can grant every hold of the run if no seat is ever freed. */
  public boolean lastsWithoutDeclines(int show) {
    return holdsPerLaneMax(show) <= seatsPerLane(show);
  }

  /** The seat for the {@code serial}-th hold that a lane sends to a show. */
  public Pick pick(int show, int lane, int serial) {
    int own = seatsPerLane(show);
    int recycled = plan.payments() ? own / 4 : 0;
    int kept = own - recycled;
    double share = plan.payments() ? Math.min(APPROVED_SHARE_MAX, kept / holdsPerLaneMax(show)) : 1;
    int approvedBefore = (int) Math.ceil(serial * share);
    boolean declined = (int) Math.ceil((serial + 1) * share) == approvedBefore;
    int slot = declined ? kept + (serial - approvedBefore) % recycled : approvedBefore % kept;
    int lanes = plan.lanes(Traffic.of(show));
    int first = preloadedSeats(show);
    return new Pick(first + Hashes.scatter(slot * lanes + lane, seats(show) - first), declined);
  }

  public int seatsPerLane(int show) {
    return (seats(show) - preloadedSeats(show)) / plan.lanes(Traffic.of(show));
  }

  private int preloadedSeats(int show) {
    return preloadedHolds(show) * Block.SEATS_MAX;
  }

  /** Six deviations above the mean, which a Poisson count passes once in a billion times. */
  private double holdsPerLaneMax(int show) {
    var traffic = Traffic.of(show);
    double share = show == Plan.HOT_SHOW ? 1 : popularity.share(show);
    double mean = share * plan.rate(traffic) * plan.totalSeconds() / plan.lanes(traffic);
    return mean + 6 * Math.sqrt(mean) + 8;
  }
}
