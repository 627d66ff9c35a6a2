package dev.holdfast.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class CoDelTest {
  private static final long MILLI = 1_000_000;
  private static final int DUE_PER_MILLI = 20;
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int LONG_AGO = 60_000;
  private static final int WAVE = 5000;

  private CoDel queue = new CoDel(Limits.DEFAULTS, -LONG_AGO * MILLI);
  private long now;
  private int queued;
  private int firstRefusalMillis = -1;
  private int idleMillis;

  @Test
  void aQueueThatAStallLeftIsWorkedOffWithNoRefusal() {
    play(LONG_AGO, 34_000, UNLIMITED, _ -> 26);

    assertThat(firstRefusalMillis).isNegative();
    assertThat(queued).isZero();
  }

  @Test
  void aHiccupIsWorkedOffWithNoRefusalThoughItsQueueIsOutside() {
    play(LONG_AGO, 0, 4000, millis -> millis >= 5000 && millis < 5800 ? 1 : 26);

    assertThat(firstRefusalMillis).isNegative();
    assertThat(queued).isZero();
  }

  @Test
  void theBacklogOfALongStallIsShed() {
    play(LONG_AGO, 0, 4000, millis -> millis >= 5000 && millis < 10_000 ? 1 : 26);

    assertThat(firstRefusalMillis).isBetween(6000, 7500);
  }

  @Test
  void anObjectThatStaysALittleTooSlowShedsWhenItsTimeIsUp() {
    play(LONG_AGO, 0, 4000, millis -> millis < 5000 ? 26 : 18);

    assertThat(firstRefusalMillis).isBetween(6000, 16_000);
    assertThat(queued).isLessThan(18 * 50);
  }

  @Test
  void aNewOwnerMayFallFurtherBehindWhileItIsCold() {
    play(0, 14_000, UNLIMITED, millis -> millis < 2000 ? 10 : 30);

    assertThat(firstRefusalMillis).isNegative();
    assertThat(queued).isZero();
  }

  @Test
  void aNewOwnerRefusesNothingThoughItCannotSeeItsQueueDrain() {
    play(0, 34_000, 4000, _ -> 26);

    assertThat(firstRefusalMillis).isNegative();
    assertThat(queued).isZero();
  }

  @Test
  void atThreeTimesItsCapacityAnObjectStaysBusyAndItsQueueIsCutBackAfterABurst() {
    play(LONG_AGO, 0, 4000, _ -> 7);

    assertThat(firstRefusalMillis).isBetween(1000, 1100);
    assertThat(queued).isLessThan(7 * 50);
    assertThat(idleMillis).isZero();
  }

  @Test
  void aQueueThatStopsDrainingIsCutBack() {
    play(LONG_AGO, 34_000, UNLIMITED, millis -> millis < 3000 ? 26 : 19);

    assertThat(firstRefusalMillis).isBetween(3000, 4500);
    assertThat(queued).isLessThan(19 * 50);
  }

  @Test
  void aNewOwnerThatNeverCatchesUpShedsWhenItsTimeIsUp() {
    play(0, 14_000, UNLIMITED, _ -> 15);

    assertThat(firstRefusalMillis).isEqualTo(10_000);
    assertThat(queued).isLessThan(15 * 50);
  }

  @Test
  void aCrowdThatComesWellAfterAQuietHandoverIsShedLikeAnyOther() {
    play(4000, 0, 4000, _ -> 7);

    assertThat(firstRefusalMillis).isBetween(1000, 1100);
  }

  @Test
  void notEvenANewOwnerAdmitsWhatWouldWaitPastTheDeadline() {
    play(0, 14_000, UNLIMITED, _ -> 1);

    assertThat(firstRefusalMillis).isEqualTo(1000);
  }

  @Test
  void wavesThatDoNotWaitLongAreAdmittedWhole() {
    assertThat(waves(5000, WAVE, 9)).isEqualTo(WAVE);
  }

  @Test
  void wavesOfQuickTurnsThatNeverLetUpAreACrowdToo() {
    assertThat(waves(80, WAVE, 25)).isEqualTo(WAVE);
    assertThat(waves(140, WAVE, 25)).isEqualTo(CoDel.CROWD);
  }

  @Test
  void anObjectThatKeepsUpOnASlowHostIsNotTakenForOverloadedWhenItHiccups() {
    waves(4000, 300, 15);

    assertThat(waves(1, WAVE, 100)).isEqualTo(WAVE);
  }

  @Test
  void aQueueThatGoesAwayNowAndThenIsNotStanding() {
    for (int round = 0; round < 10; round++) {
      assertThat(waves(80, WAVE, 25)).isEqualTo(WAVE);
      assertThat(waves(100, WAVE, 5)).isEqualTo(WAVE);
    }
  }

  @Test
  void aBurstIsAdmittedWholeAndSoIsTheNext() {
    assertThat(waves(8, WAVE, 100)).isEqualTo(WAVE);
    now += 1000 * MILLI;
    assertThat(waves(8, WAVE, 100)).isEqualTo(WAVE);
  }

  @Test
  void aCrowdIsHeldBackForAsLongAsItStays() {
    assertThat(waves(15, WAVE, 100)).as("what it serves in 10 ms").isEqualTo(WAVE / 10);
    assertThat(waves(1000, WAVE, 12)).isEqualTo(CoDel.CROWD);
    now += 1000 * MILLI;
    assertThat(waves(1, WAVE, 5)).isEqualTo(WAVE);
  }

  @Test
  void wavesOfQuickTurnsAreCutBackWithinThreeSeconds() {
    assertThat(waves(80, WAVE, 25)).isEqualTo(WAVE);
    assertThat(waves(40, WAVE, 25)).isEqualTo(512);
  }

  @Test
  void aCrowdIsStillHeldBackWhenThatHasMadeItsWavesQuick() {
    waves(15, WAVE, 100);
    assertThat(waves(1000, WAVE, 8)).isEqualTo(512);
  }

  @Test
  void aCrowdThatWaitsOnlyForItsWorkerIsAllowedTwentyMillisecondsOfWork() {
    long turnNanos = 10_000;
    for (int turn = 0; turn < 400_000; turn++) {
      for (; queued < 10_000 && !queue.refuses(now); queued++) {
        queue.onQueued();
      }
      now += turnNanos;
      queued--;
      queue.onWork(turnNanos, 1);
    }

    assertThat(queued).isBetween(1_900, 2_000);
  }

  @Test
  void aCrowdIsAdmittedOnlyAsFastAsItsCallsGoOut() {
    assertThat(admitWithCalls(5000, 100, 30)).isBetween(29_000, 31_000);
  }

  @Test
  void aSlowServiceNeitherStopsItsCallerNorProlongsAnOverload() {
    assertThat(admitWithCalls(3000, 5, 1)).isEqualTo(5000);
    assertThat(admitWithCalls(5000, 100, 1)).isGreaterThan(19_000);
    assertThat(admitWithCalls(3000, 5, 1)).isEqualTo(5000);
    assertThat(admitWithCalls(5000, 40, 1)).isEqualTo(40_000);
    assertThat(admitWithCalls(5000, 100, 1)).isGreaterThan(40_000);
    assertThat(admitWithCalls(3000, 40, 1)).isEqualTo(40_000);
  }

  @Test
  void aCrowdThatComesBackIsServedAtTheFullPaceOfAStarvedHost() {
    assertThat(serveOnAStarvedHost(_ -> true)).as("of 1,200,000").isGreaterThan(1_100_000);
  }

  @Test
  void aCrowdOfWhichFewComeBackIsShedAsIfNoneDid() {
    int served = serveOnAStarvedHost(buyer -> buyer > 0 && buyer % 5 == 0);

    assertThat(served).isEqualTo(new CoDelTest().serveOnAStarvedHost(_ -> false));
  }

  @Test
  void aCrowdThatComesBackWaitsForHalfASecondOfWorkAtMost() {
    var outside = new ArrayDeque<Integer>();
    for (int buyers = 0; now < 20_000 * MILLI; now += MILLI) {
      while (outside.size() < 100) {
        outside.add(buyers++);
      }
      queued += admit(outside, 100, _ -> true) - 10;
      queue.onWork(MILLI, 10);
    }

    assertThat(queued).isBetween(4900, 5000);
  }

  /**
   * Returns how many are served in 30 s, through 2,000 connections, by an object that waits 40 ms
   * for a core before each wave.
   */
  private int serveOnAStarvedHost(IntPredicate comesBack) {
    var outside = new ArrayDeque<Integer>();
    int served = 0;
    for (int buyers = 0; now < 30_000 * MILLI; ) {
      while (outside.size() < 20_000) {
        outside.add(buyers++);
      }
      int admitted = admit(outside, 2000, comesBack);
      long workNanos = admitted * 5000L;
      now += 40 * MILLI + workNanos;
      queue.onWork(workNanos, admitted);
      served += admitted;
    }
    return served;
  }

  /** Those who have been refused before have their numbers negated. */
  private int admit(ArrayDeque<Integer> outside, int count, IntPredicate comesBack) {
    int admitted = 0;
    for (int i = 0; i < count; i++) {
      int buyer = outside.remove();
      if (!queue.refuses("buyer-" + Math.abs(buyer), now)) {
        queue.onQueued();
        admitted++;
      } else if (comesBack.test(buyer)) {
        outside.add(-Math.abs(buyer));
      }
    }
    return admitted;
  }

  /**
   * Returns the last second's turns of an object that can run 50 a millisecond, with a call each.
   */
  private int admitWithCalls(int millis, int duePerMilli, int callsPerMilli) {
    int lately = 0;
    int calls = 0;
    for (int left = millis; left > 0; left--) {
      for (int i = 0; i < duePerMilli && queued < 4000 && !queue.refuses(now); i++, queued++) {
        queue.onQueued();
      }
      now += MILLI;
      int turns = Math.min(queued, 50);
      queued -= turns;
      queue.onWork(turns * MILLI / 50, turns);
      lately += left <= 1000 ? turns : 0;
      calls = Math.clamp(calls + turns - callsPerMilli, 0, 4000);
      if (calls > 2000) {
        queue.onCongestion(now);
      }
    }
    return lately;
  }

  /**
   * Plays 20 s, a millisecond at a time. Those who are due wait outside while all the clients'
   * connections are in use.
   */
  private void play(int ownedMillis, int inherited, int connections, IntUnaryOperator turnsAt) {
    queue = new CoDel(Limits.DEFAULTS, -ownedMillis * MILLI);
    int outside = inherited;
    for (int millis = 0; millis < 20_000; millis++) {
      now = millis * MILLI;
      for (outside += DUE_PER_MILLI; outside > 0 && queued < connections; outside--) {
        if (!queue.refuses(now)) {
          queue.onQueued();
          queued++;
        } else if (firstRefusalMillis < 0) {
          firstRefusalMillis = millis;
        }
      }
      int capacity = turnsAt.applyAsInt(millis);
      int turns = Math.min(queued, capacity);
      idleMillis += turns < capacity ? 1 : 0;
      queued -= turns;
      queue.onWork(turns * MILLI / capacity, turns);
    }
  }

  /**
   * Offers waves that each take the loop so long, and returns how much of the last was admitted.
   */
  private int waves(int count, int size, int millis) {
    int admitted = 0;
    for (int wave = 0; wave < count; wave++) {
      for (admitted = 0; admitted < size && !queue.refuses(now); admitted++) {
        queue.onQueued();
      }
      now += millis * MILLI;
      queue.onWork(admitted * 1000L, admitted);
    }
    return admitted;
  }
}
