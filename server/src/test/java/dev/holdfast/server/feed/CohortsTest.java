package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CohortsTest {
  private static final long MILLI = 1_000_000;
  private static final long INTERVAL_MAX = 500 * MILLI;

  private long now = Long.MAX_VALUE - INTERVAL_MAX; // The clock wraps around during each test.
  private final Cohorts<Integer> cohorts = new Cohorts<>(INTERVAL_MAX, 8, 4, now);

  private int stretch = 1;

  private record Turn(long gapNanos, List<Integer> watchers) {}

  @Test
  void aCrowdThatJoinsAtOnceIsServedInEqualCohortsAtEvenGapsThatStayTogether() {
    List<Turn> turns = serve(10_000, 16);

    assertThat(turns).extracting(Turn::gapNanos).containsOnly(INTERVAL_MAX / 8);
    assertThat(turns).extracting(turn -> turn.watchers.size()).containsOnly(1250);
    assertThat(turns.subList(8, 16)).isEqualTo(turns.subList(0, 8));
  }

  @Test
  void aStretchedIntervalHasTheSameCohortsAtLongerGaps() {
    stretch = 4;
    List<Turn> turns = serve(10_000, 16);

    assertThat(turns).extracting(Turn::gapNanos).containsOnly(INTERVAL_MAX / 2);
    assertThat(turns).extracting(turn -> turn.watchers.size()).containsOnly(1250);
    assertThat(turns.subList(8, 16)).isEqualTo(turns.subList(0, 8));
  }

  @Test
  void andAddsNoCohortsToASmallAudience() {
    stretch = 4;
    assertThat(serve(3, 100)).containsOnly(new Turn(40 * MILLI, List.of(0, 1, 2)));
  }

  @Test
  void aFewWatchersAreAllServedEveryTenMilliseconds() {
    assertThat(serve(3, 100)).containsOnly(new Turn(10 * MILLI, List.of(0, 1, 2)));
  }

  @Test
  void aSmallAudienceWaitsHalfAsLongAsTheCrowdBesideIt() {
    assertThat(Cohorts.intervalNanos(5, 10_000, 4))
        .isLessThan(Cohorts.intervalNanos(9_995, 10_000, 4) / 2);
  }

  @Test
  void aNodeWithAQuarterOfTheThreadsPushesAQuarterAsOften() {
    assertThat(Cohorts.intervalNanos(125, 125, 1))
        .isEqualTo(4 * Cohorts.intervalNanos(125, 125, 4));
  }

  @Test
  void turnsThatWereMissedInAStallAreNotMadeUpFor() {
    cohorts.add(1, 0, INTERVAL_MAX, 1, now);
    now += 10 * INTERVAL_MAX;

    cohorts.add(cohorts.takeDue(now).getFirst(), 0, INTERVAL_MAX, 1, now);

    assertThat(cohorts.takeDue(now)).isEmpty();
  }

  private List<Turn> serve(int crowd, int count) {
    long interval = Cohorts.intervalNanos(crowd, crowd, 4);
    for (int watcher = 0; watcher < crowd; watcher++) {
      cohorts.add(watcher, watcher, interval, stretch, now);
    }
    var turns = new ArrayList<Turn>();
    while (turns.size() < count) {
      long gap = cohorts.nextTurnNanos() - now;
      now += gap;
      turns.add(new Turn(gap, cohorts.takeDue(now)));
      turns
          .getLast()
          .watchers
          .forEach(watcher -> cohorts.add(watcher, watcher, interval, stretch, now));
    }
    return turns;
  }
}
