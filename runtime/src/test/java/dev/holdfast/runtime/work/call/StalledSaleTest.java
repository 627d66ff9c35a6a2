package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A7 refuses nobody for a stall of under a second. Each seed draws what stalls, for how long, and
 * when: as a sale opens, or in its course. The service has room for all.
 */
class StalledSaleTest extends SaleFixture {
  enum Stall {
    SERVICE,
    /** It answers a hundredth of what it is asked. */
    NEARLY_THE_SERVICE,
    /** No more of them open than a fiftieth of those that are needed. */
    CONNECTIONS,
    DISK,
    NODE
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("holdfast.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStallRefusesNobody(long seed) {
    random = new SplittableRandom(seed);
    Stall stall = Stall.values()[(int) (seed % Stall.values().length)];
    int rate = List.of(1000, 5000, 20_000).get(random.nextInt(3));
    int from = random.nextBoolean() ? random.nextInt(30) * STEP_MILLIS : 1500;
    int lasts = random.nextInt(30, 90) * STEP_MILLIS;
    givenASale(Limit.LINK, 1_000_000, 200, 10_000, random.nextBoolean() ? 1 : 300);
    hotPercent = 90;
    scatterPercent = random.nextInt(2) * 50;
    sell(20, 2);

    var asked = new ArrayList<Hold>();
    for (int millis = 0; millis < from + lasts + 1000; millis += STEP_MILLIS) {
      boolean isStalled = millis >= from && millis < from + lasts;
      switch (stall) {
        case SERVICE, NEARLY_THE_SERVICE -> {
          isDeafAt = _ -> isStalled;
          heardWhileDeaf = stall == Stall.SERVICE ? 0 : Math.ceilDiv(rate, 10_000);
        }
        case CONNECTIONS -> rig.capacity = isStalled ? rate / 250 : Integer.MAX_VALUE;
        case DISK -> rig.log.syncs = !isStalled;
        case NODE -> {
          if (isStalled) {
            rig.standStill(Duration.ofMillis(STEP_MILLIS));
            continue;
          }
        }
      }
      while (asked.size() < (long) rate * millis / 1000) {
        asked.add(ask());
      }
      step();
    }
    rest();

    assertThat(asked.size() - grantedOf(asked).size())
        .as("refused: %s, %d ms from %d, %d a second, %d shows", stall, lasts, from, rate, shows)
        .isZero();
  }
}
