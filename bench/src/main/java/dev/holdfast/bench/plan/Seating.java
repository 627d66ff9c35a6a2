package dev.holdfast.bench.plan;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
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
  private final Map<Traffic, Integer> lanes = new EnumMap<>(Traffic.class);
  private final double hotSeconds;

  /** A seat, and whether its buyer's card will be declined. */
  public record Pick(int seat, boolean declined) {}

  public Seating(Plan plan) {
    this.plan = plan;
    for (var traffic : Traffic.values()) lanes.put(traffic, plan.lanes(traffic));
    this.hotSeconds = plan.totalSeconds() + new Demand(plan, Traffic.HOT).surplusSeconds();
    this.popularity = new Zipf(plan.others().shows(), plan.others().zipf());
  }

  public int drawOtherShow(SplittableRandom random) {
    return popularity.draw(random);
  }

  public int seats(int show) {
    if (Traffic.of(show) == Traffic.HOT) return plan.hot().seats();
    double forBuyers = lanes(show) * Math.ceil(holdsPerLaneMax(show) * 4 / 3);
    return (int) Math.min(Plan.SEATS_MAX, preloadedSeats(show) + forBuyers);
  }

  /** Log-normal, with the mean that the plan asks for, and unrelated to the show's popularity. */
  public int preloadedHolds(int show) {
    if (Traffic.of(show) == Traffic.HOT || plan.others().objectKb() == 0) return 0;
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

    int first = preloadedSeats(show);
    return new Pick(
        first + Hashes.scatter(slot * lanes(show) + lane, seats(show) - first), declined);
  }

  public int seatsPerLane(int show) {
    return (seats(show) - preloadedSeats(show)) / lanes(show);
  }

  private int preloadedSeats(int show) {
    return preloadedHolds(show) * Block.SEATS_MAX;
  }

  private int lanes(int show) {
    return Objects.requireNonNull(lanes.get(Traffic.of(show)));
  }

  private double holdsPerLaneMax(int show) {
    double holds =
        show == Plan.HOT_SHOW
            ? plan.hot().rate() * hotSeconds
            : popularity.share(show) * plan.others().rate() * plan.totalSeconds();
    return countMax(holds / lanes(show));
  }

  /** Six deviations above the mean, which a Poisson count passes once in a billion times. */
  static double countMax(double mean) {
    return mean + 6 * Math.sqrt(mean) + 8;
  }
}
