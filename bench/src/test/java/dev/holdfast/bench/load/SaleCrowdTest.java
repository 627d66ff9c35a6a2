package dev.holdfast.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.bench.Plans;
import dev.holdfast.bench.plan.Accounts;
import dev.holdfast.bench.plan.Block;
import dev.holdfast.bench.plan.Buyer;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Demand;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.Traffic;
import dev.holdfast.bench.plan.Venue;
import dev.holdfast.bench.record.RunClock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a sale's buyers ask for, if every hold for free seats is granted at once. */
class SaleCrowdTest {
  private final Map<String, Integer> counts = new HashMap<>();
  private final Map<Integer, BitSet> seatsByShow = new HashMap<>();

  @Test
  void theDefaultMixIsTheOneThatIsDocumented() {
    sell(Plans.sale("--duration 10s"));

    assertThat(count("granted") / 10).isCloseTo(20_000, within(200.0));
    assertThat(count("party") / count("granted")).isCloseTo(0.2, within(0.005));
    assertThat(count("account") / count("granted")).isCloseTo(0.6, within(0.005));
    assertThat((count("unpaid") + count("Release")) / count("granted")).isBetween(0.1, 0.15);
    assertThat(count("lost") / 10).isCloseTo(2000, within(60.0));
    assertThat(count("Release") / count("granted")).isCloseTo(0.01, within(0.001));
    assertThat(count("double") / (count("granted") + count("lost"))).isCloseTo(0.01, within(0.001));
    for (var read : List.of("ReadSeat", "ReadHold", "ReadCounts", "ReadAccount")) {
      assertThat(count(read) / 10).as(read).isCloseTo(750, within(40.0));
    }
  }

  @Test
  void theSaleMovesToAFreshDateOnlyWhenNearlyEverySeatWasAskedFor() {
    var plan = Plans.sale("--duration 30s --seats 400000 --losers 0 --burst 2 --at 5s:surge=3x:4s");
    sell(plan);

    assertThat(count("lost")).isZero();
    assertThat(count("granted")).isCloseTo(20_000 * (30 + 2 * 4 * 8 / 9.0), within(5000.0));
    assertThat(seatsByShow).hasSize(3).hasSize(new Dates(plan).count());
    assertThat(seatsByShow.get(0).cardinality()).isGreaterThan(360_000);
    assertThat(seatsByShow.get(-1).cardinality()).isGreaterThan(360_000);
    assertThat(seatsByShow.get(0).length()).isLessThanOrEqualTo(400_000);
  }

  @Test
  void aTourSharesFiveTimesTheRateAmongTenFreshShowsAndNoneHasMoreThanTheSale() {
    var plan = Plans.sale("--duration 5s --losers 0 --parties 0 --tour 10 --tour-at 1s");
    sell(plan);

    assertThat(count("lost")).isZero();
    assertThat(count("granted")).isCloseTo(20_000 + 4 * 100_000, within(3000.0));
    assertThat(seatsByShow).hasSize(11);
    assertThat(seatsByShow.get(0).cardinality()).isCloseTo(20_000, within(600));
    assertThat(seatsByShow.get(-1).cardinality() / 4).isCloseTo(20_000, within(400));
    assertThat(seatsByShow.get(-2).cardinality() / 4).isCloseTo(20_000, within(400));
    assertThat(seatsByShow.get(-5).cardinality() / 4).isCloseTo(8400, within(200));
    assertThat(seatsByShow.get(-10).cardinality() / 4).isCloseTo(4200, within(150));
    assertThat(new Dates(plan).lastShows()).hasSize(10).doesNotContain(0);
    assertThat(new Dates(Plans.sale("--warmup 9s --tour 3")).shows()).containsExactly(0, -1, -2);
  }

  private void sell(Plan plan) {
    var venue = Venue.of(plan);
    for (var traffic : List.of(Traffic.HOT, Traffic.ACCOUNTS)) {
      for (int lane = 0; lane < plan.lanes(traffic); lane++) {
        var crowd = Crowd.of(venue, traffic, lane);
        var arrivals =
            new Arrivals(
                plan.rate(traffic) / plan.lanes(traffic),
                new Demand(plan, traffic),
                Crowd.seed(traffic, lane));
        long end = plan.totalSeconds() * RunClock.SECOND_MICROS;
        for (long due = arrivals.nextMicros(); due < end; due = arrivals.nextMicros())
          answer(crowd.next(due), crowd);
      }
    }
  }

  private void answer(Request request, Crowd crowd) {
    add(request.getClass().getSimpleName(), true);
    if (!(request instanceof Request.Hold hold)) return;
    var taken = seatsByShow.computeIfAbsent(hold.show(), _ -> new BitSet());
    int first = Block.first(hold.seats());
    int end = Block.end(hold.seats());
    boolean granted = IntStream.range(first, end).noneMatch(taken::get);
    add(granted ? "granted" : "lost", true);
    add("double", hold.doubleClicked());
    if (!granted) return;
    taken.set(first, end);
    crowd.granted(hold.show(), new Request.Grant("h", hold.buyer(), hold.seats(), 1));
    add("party", end - first > 1);
    add("account", hold.account() != Accounts.NONE);
    add("unpaid", Buyer.isDeclined(hold.buyer()) || Buyer.abandons(hold.buyer()));
  }

  private void add(String what, boolean happened) {
    if (happened) counts.merge(what, 1, Integer::sum);
  }

  private double count(String what) {
    return counts.getOrDefault(what, 0);
  }
}
