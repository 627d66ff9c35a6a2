package dev.holdfast.bench.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The dates of a sale, each a show of its own, and the seats that their buyers ask for. One date is
 * on sale at a time. The next opens when nearly every seat has been asked for, which the plan alone
 * decides, so buyers and watchers move together without talking to each other. A {@link Tour}'s
 * dates come last, and are on sale together.
 *
 * <p>Each size of party has its own part of the show, cut into blocks of that size. The blocks are
 * shuffled and dealt to the lanes, and each is asked for once.
 */
public final class Dates {
  private final List<Long> openingMicros = new ArrayList<>(List.of(0L));
  private final double[] tourShares;
  private final long tourMicros;
  private final int lanes;
  private final int[] firstSeatBySize = new int[Block.SEATS_MAX + 1];
  private final int[] blocksPerLaneBySize = new int[Block.SEATS_MAX + 1];

  /** A workload other than the sale has one date, whose seats {@link Seating} deals out. */
  public Dates(Plan plan) {
    lanes = plan.lanes(Traffic.HOT);
    tourShares = plan.hot().tour().shares();
    tourMicros = plan.tourMicros();
    var mix = plan.hot().mix();
    if (mix == null) return;
    int holds = holdsPerDate(mix.parties(), plan.hot().seats());
    for (int size = 1, seat = 0; size <= mix.parties().largest(); size++) {
      firstSeatBySize[size] = seat;
      blocksPerLaneBySize[size] = blocksPerLane(mix.parties(), size, holds);
      seat += size * lanes * blocksPerLaneBySize[size];
    }
    var demand = new Demand(plan, Traffic.HOT);
    double asked = 0;
    long endMicros = Math.min(tourMicros, plan.totalSeconds() * 1_000_000L);
    for (long micros = 0; micros < endMicros; micros += Demand.STEP_MICROS) {
      double step = demand.at(micros) * plan.hot().rate() * Demand.STEP_MICROS / 1e6;
      if (asked > 0 && asked + step > holds) {
        openingMicros.add(micros);
        asked = 0;
      }
      asked += step;
    }
    // A tour that opens with the sale has the first date too.
    int more = asked > 0 ? tourShares.length : tourShares.length - 1;
    for (int i = 0; i < more; i++) openingMicros.add(tourMicros);
  }

  /** Whether a show has room for a second of the sale, and for the whole of a tour. */
  public static boolean fit(Plan plan, Mix mix) {
    var demand = new Demand(plan, Traffic.HOT);
    long endMicros = plan.totalSeconds() * 1_000_000L;
    double tourSeconds = 0;
    for (long micros = plan.tourMicros(); micros < endMicros; micros += Demand.STEP_MICROS)
      tourSeconds += demand.at(micros) / plan.hot().tour().factor() * Demand.STEP_MICROS / 1e6;
    return new Dates(plan).holdsPerDate(mix.parties(), plan.hot().seats())
        >= plan.hot().rate() * Math.max(1, tourSeconds);
  }

  public int count() {
    return openingMicros.size();
  }

  /** The shows of all dates, in the order in which they go on sale. */
  public IntStream shows() {
    return IntStream.range(0, count()).map(date -> Plan.HOT_SHOW - date);
  }

  public int lastShow() {
    return Plan.HOT_SHOW - (count() - 1);
  }

  /** The shows that are on sale at the end. */
  public IntStream lastShows() {
    return IntStream.range(0, Math.max(1, tourShares.length)).map(date -> lastShow() + date);
  }

  public boolean hasOpened(int show, long micros) {
    return openingMicros.get(Plan.HOT_SHOW - show) <= micros;
  }

  /** The show that somebody wants at that time, given a number that is theirs alone. */
  public int showAt(long micros, long who) {
    int show = showAt(micros);
    if (micros < tourMicros) return show;
    double draw = (Hashes.mix(~who) >>> 11) * 0x1p-53;
    for (int rank = 0; show > lastShow() && draw >= tourShares[rank]; rank++, show--)
      draw -= tourShares[rank];
    return show;
  }

  /** The date that is on sale, or the busiest of a tour's. */
  public int showAt(long micros) {
    if (micros >= tourMicros) return lastShow() + tourShares.length - 1;
    int date = count() - 1;
    while (date > 0 && openingMicros.get(date) > micros) date--;
    return Plan.HOT_SHOW - date;
  }

  /** The seats for the {@code serial}-th party of that size that a lane sends to a date. */
  public long block(int size, int lane, int serial) {
    int own = blocksPerLaneBySize[size];
    int index = Hashes.scatter(serial % own * lanes + lane, own * lanes);
    return Block.of(firstSeatBySize[size] + index * size, size);
  }

  /** The most holds that a date can expect and still have a free block for each. */
  private int holdsPerDate(Mix.Parties parties, int seats) {
    int fits = 0;
    for (int step = Integer.highestOneBit(seats); step > 0; step /= 2) {
      long needed = 0;
      for (int size = 1; size <= parties.largest(); size++) {
        needed += (long) size * lanes * blocksPerLane(parties, size, fits + step);
      }
      if (needed <= seats) fits += step;
    }
    return fits;
  }

  private int blocksPerLane(Mix.Parties parties, int size, int holds) {
    return (int) Math.ceil(Seating.countMax(holds * parties.shareOf(size) / lanes));
  }
}
