package dev.holdfast.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.bench.Plans;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeatingTest {
  @Test
  void scatteringIsAShuffle() {
    for (int size : new int[] {1, 2, 3, 1000, 4096, 60_000}) {
      assertThat(IntStream.range(0, size).map(i -> Hashes.scatter(i, size)).sorted().toArray())
          .isEqualTo(IntStream.range(0, size).toArray());
    }
  }

  @Test
  void aRunWithMoreHoldsThanSeatsReusesOnlyDeclinedSeatsAndNotSoon() {
    var plan = Plans.hot(20_000, Plan.SEATS_MAX, 400, Plan.Backend.FULL);
    var seating = new Seating(plan);
    int lanes = plan.lanes(Traffic.HOT);
    int perLaneAndSecond = 20_000 / lanes;
    var freeFrom = new int[Plan.SEATS_MAX];
    int clashes = 0;
    for (int serial = 0; serial < perLaneAndSecond * 400; serial++) {
      for (int lane = 0; lane < lanes; lane++) {
        var pick = seating.pick(Plan.HOT_SHOW, lane, serial);
        if (freeFrom[pick.seat()] > serial) clashes++;
        freeFrom[pick.seat()] =
            pick.declined() ? serial + 45 * perLaneAndSecond : Integer.MAX_VALUE;
      }
    }
    assertThat(clashes).isZero();
  }

  @Test
  void aShortRunDeclinesOneCardInTen() {
    var seating = new Seating(Plans.hot(20_000, Plan.SEATS_MAX, 70, Plan.Backend.FULL));
    assertThat(IntStream.range(0, 10_000).filter(i -> seating.pick(0, 0, i).declined()).count())
        .isEqualTo(1000);
  }

  @Test
  void withoutPaymentsAShowCanRunOut() {
    assertThat(
            new Seating(Plans.hot(200_000, Plan.SEATS_MAX, 18, Plan.Backend.PEER))
                .lastsWithoutDeclines(0))
        .isTrue();
    assertThat(
            new Seating(Plans.hot(200_000, Plan.SEATS_MAX, 21, Plan.Backend.PEER))
                .lastsWithoutDeclines(0))
        .isFalse();
  }

  @Test
  void preloadedShowsAreUnevenAroundTheMeanAndKeepTheirSeats() {
    var others = new Plan.Others(20_000, 1000, 1, 20);
    var seating = new Seating(new Plan("test", 0, 10, 1, Plan.Hot.NONE, others, Plan.Backend.FULL));
    var holds = IntStream.rangeClosed(1, 20_000).map(seating::preloadedHolds).summaryStatistics();
    assertThat(holds.getAverage() * 300).isCloseTo(20_000, within(1000.0));
    assertThat(holds.getMax()).isGreaterThan((int) (10 * holds.getAverage()));
    for (int show = 1; show <= 20_000; show++) {
      assertThat(seating.pick(show, 0, 0).seat())
          .isBetween(seating.preloadedHolds(show) * 16, seating.seats(show) - 1);
    }
  }

  @Test
  void theFirstRankIsDrawnTwiceAsOftenAsTheSecond() {
    var zipf = new Zipf(100, 1);
    var random = new SplittableRandom(1);
    var draws = new double[101];
    for (int i = 0; i < 200_000; i++) draws[zipf.draw(random)]++;
    assertThat(draws[1] / draws[2]).isCloseTo(2, within(0.1));
    assertThat(draws[100] / 200_000).isCloseTo(zipf.share(100), within(0.0005));
  }

  @Test
  void aBuyersNameGivesBackItsIdAndNoOtherNameDoes() {
    for (long buyer : new long[] {Buyer.of(1_234_567, 3, true), Buyer.preloaded(9)}) {
      var name = Buyer.appendName(new StringBuilder(), 7, buyer).toString();
      assertThat(name).matches("[a-z0-9-]{1,128}");
      assertThat(Buyer.parse(7, name)).isEqualTo(buyer);
      assertThat(Buyer.parse(7, name + "x")).isEqualTo(Buyer.STRANGER);
    }
  }
}
