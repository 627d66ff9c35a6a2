package dev.holdfast.runtime.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner's credits and its entry nodes' lines together, under a {@link Crowd}. */
class CreditsTest {
  private static final int DUE_PER_MILLI = 20;
  private static final int POOL = 4000;
  private static final int WAVE = 5000;

  /** A second in a line, the 200 ms of work at the owner, and a little. */
  private static final int WAIT_MILLIS_MAX = 1250;

  private Crowd crowd = new Crowd(5);

  @Test
  void aSaleThatItsOwnerKeepsUpWithHasNoLine() {
    for (int millis = 0; millis < 5000; millis++) {
      crowd.step(DUE_PER_MILLI, 1, millis % 500 < 50 ? 0 : 26);
      assertThat(crowd.entries).noneMatch(Crowd.Entry::hasLine);
    }
  }

  @Test
  void aQueueThatAStallLeftIsWorkedOffWithNoRefusal() {
    play(34_000, _ -> 26);

    assertThat(crowd.firstRefusalMillis).isNegative();
    assertThat(crowd.unserved()).isZero();
  }

  @Test
  void soIsTheQueueOfThreeSecondsInWhichNothingMoved() {
    play(0, millis -> millis >= 2000 && millis < 5000 ? 0 : 26);

    assertThat(crowd.firstRefusalMillis).isNegative();
    assertThat(crowd.unserved()).isZero();
  }

  @Test
  void aHiccupIsWorkedOffWithNoRefusalThoughItsQueueIsOutside() {
    crowd.connections = POOL;
    play(0, millis -> millis >= 5000 && millis < 5800 ? 1 : 26);

    assertThat(crowd.firstRefusalMillis).isNegative();
    assertThat(crowd.unserved()).isZero();
  }

  @Test
  void theBacklogOfALongStallIsShed() {
    crowd.connections = POOL;
    play(0, millis -> millis >= 5000 && millis < 10_000 ? 1 : 26);

    assertThat(crowd.firstRefusalMillis).isBetween(6000, 7500);
  }

  @Test
  void anObjectThatStaysALittleTooSlowShedsWhenItsTimeIsUp() {
    play(0, millis -> millis < 5000 ? 26 : 18);

    assertThat(crowd.firstRefusalMillis).isBetween(6000, 17_500);
    assertHeldToItsCredits(18);
  }

  @Test
  void aNewOwnerMayFallFurtherBehindWhileItIsCold() {
    crowd.giveNewOwnerItsTime();
    play(14_000, millis -> millis < 2000 ? 10 : 30);

    assertThat(crowd.firstRefusalMillis).isNegative();
    assertThat(crowd.unserved()).isZero();
  }

  @Test
  void aNewOwnerIsSentNoMoreOfTheLinesThanItAnswers() {
    for (int millis = 0; millis < 1000; millis++) {
      crowd.step(DUE_PER_MILLI, 1, 0);
    }
    int sentToTheLastOwner = crowd.queuedAtOwner();
    assertThat(crowd.unserved()).isGreaterThan(2 * sentToTheLastOwner);

    crowd.giveNewOwnerItsTime();
    for (int millis = 0; millis < 100; millis++) {
      crowd.step(0, 1, 5);
    }
    assertThat(crowd.queuedAtOwner()).isLessThanOrEqualTo(sentToTheLastOwner + 500);

    play(0, _ -> 30);
    assertThat(crowd.firstRefusalMillis).isNegative();
    assertThat(crowd.unserved()).isZero();
  }

  @Test
  void aNewOwnerRefusesNothingThoughItCannotSeeItsQueueDrain() {
    crowd.connections = POOL;
    crowd.giveNewOwnerItsTime();
    play(34_000, _ -> 26);

    assertThat(crowd.firstRefusalMillis).isNegative();
    assertThat(crowd.unserved()).isZero();
  }

  @Test
  void atThreeTimesItsCapacityAnObjectStaysBusyAndItsSurplusIsRefusedAfterASecond() {
    play(0, _ -> 7);

    assertThat(crowd.firstRefusalMillis).isBetween(1000, 2000);
    assertThat(crowd.unusedTurns).isZero();
    assertThat(crowd.shortestRefusalMillis).isEqualTo(1000);
    assertThat(crowd.longestRefusalMillis).isLessThan(WAIT_MILLIS_MAX);
    assertThat(crowd.reachedOwner).isEqualTo(crowd.served + crowd.queuedAtOwner());
    assertHeldToItsCredits(7);
  }

  /** The queue is then outside, where refusals would move it only if its buyers went away. */
  @Test
  void behindAPoolThatHoldsUnderASecondOfWorkNobodyIsRefused() {
    crowd.connections = POOL;
    play(0, _ -> 7);

    assertThat(crowd.refusals).isZero();
    assertThat(crowd.unusedTurns).isZero();
    assertHeldToItsCredits(7);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void yetNobodyWaitsOutsideThatPoolForOverTenSeconds() {
    crowd.connections = POOL;
    play(0, _ -> 7);

    assertThat(crowd.outside / 7).as("the known bug is gone").isGreaterThan(10_000);
    Assumptions.abort("known bug: journal/bugs/a-crowd-waits-outside-a-small-pool.md");
  }

  @ParameterizedTest
  @ValueSource(ints = {19, 15})
  void aQueueThatStopsDrainingIsCutBack(int turnsPerMilli) {
    play(34_000, millis -> millis < 3000 ? 26 : turnsPerMilli);

    // 16,000 are left by then, and none may be refused before they amount to 1.2 s of work.
    int dueMillis = 3000 + (1200 * turnsPerMilli - 16_000) / (DUE_PER_MILLI - turnsPerMilli);
    assertThat(crowd.firstRefusalMillis).isBetween(3000, Math.max(6250, dueMillis + 250));
    assertThat(crowd.unusedTurns).isZero();
    assertNobodyWaited(2000);
    assertHeldToItsCredits(turnsPerMilli);
  }

  @Test
  void aNewOwnerThatNeverCatchesUpShedsWhenItsTimeIsUp() {
    crowd.giveNewOwnerItsTime();
    play(14_000, _ -> 15);

    assertThat(crowd.firstRefusalMillis).isEqualTo(10_000);
    assertHeldToItsCredits(15);
  }

  @Test
  void aCrowdThatComesWellAfterAQuietHandoverIsShedWhenTheNewOwnersTimeIsUp() {
    crowd.giveNewOwnerItsTime();
    run(4000, 0, 7);
    play(0, _ -> 7);

    assertThat(crowd.firstRefusalMillis).isBetween(5000, 10_000);
    assertNobodyWaited(5250);
    assertHeldToItsCredits(7);
  }

  @Test
  void notEvenANewOwnerAdmitsWhatWouldWaitPastTheDeadline() {
    crowd.giveNewOwnerItsTime();
    play(14_000, _ -> 1);

    assertThat(crowd.timeOuts).isZero();
    assertThat(crowd.firstRefusalMillis).isBetween(1000, 5100);

    crowd.resetCounts();
    run(10_000, DUE_PER_MILLI, 1);
    assertThat(crowd.longestWaitMillis).isLessThan(WAIT_MILLIS_MAX);
  }

  @Test
  void aBurstIsAdmittedWholeAndSoIsTheNext() {
    for (int burst = 0; burst < 2; burst++) {
      run(10, WAVE, 10);
      run(6000, 0, 10);
    }

    assertThat(crowd.served).isEqualTo(20 * WAVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9, 25, 100, 400})
  void wavesOfQuickTurnsAreServedWholeHoweverLongTheLoopTakesForEach(int waveMillis) {
    crowd.connections = WAVE;
    for (int wave = 0; wave < 200; wave++) {
      crowd.step(WAVE, waveMillis, WAVE);
    }

    assertThat(crowd.served).isEqualTo(200 * WAVE);
  }

  @Test
  void aCrowdIsHeldBackForAsLongAsItStaysAndNoLonger() {
    run(10_000, 100, 10);
    assertThat(crowd.entries).allMatch(Crowd.Entry::hasLine);
    assertThat(crowd.room.hasOverloadedObject(crowd.millis * Crowd.MILLI)).isTrue();

    run(8000, 5, 10);
    assertThat(crowd.entries).noneMatch(Crowd.Entry::hasLine);
    assertThat(crowd.room.hasOverloadedObject(crowd.millis * Crowd.MILLI)).isFalse();
    crowd.step(WAVE, 1, 0);
    assertThat(crowd.queuedAtOwner()).isEqualTo(WAVE);
  }

  /** Before each wave, the object waits so long for a core. */
  @ParameterizedTest
  @ValueSource(ints = {40, 300})
  void aCrowdThatComesBackIsServedAtTheFullPaceOfAStarvedHost(int starvedMillis) {
    crowd.connections = 2000;
    crowd.comesBack = true;
    run(2000, 30, 10);
    crowd.resetCounts();
    int waves = 30_000 / (starvedMillis + 10);
    for (int wave = 0; wave < waves; wave++) {
      crowd.step(20_000, starvedMillis + 10, 2000);
    }

    assertThat(crowd.served).isGreaterThan(waves * 2000 * 11 / 12);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 12})
  void clientsThatComeBackThroughAnyNodeGetFewerRefusalsThanAnswers(int nodes) {
    crowd = new Crowd(nodes);
    crowd.connections = 400 * nodes;
    crowd.comesBack = true;
    for (int tick = 0; tick < 1000; tick++) {
      crowd.step(2000 * nodes - crowd.unserved(), 10, 30 * nodes);
    }

    assertThat(crowd.served).isGreaterThan(29_000 * nodes);
    assertThat(crowd.refusals).isLessThan(crowd.served / 2);
  }

  @Test
  void aConnectionThatComesStraightBackGetsAtMostOneRefusalASecond() {
    crowd.connections = 10_000;
    crowd.comesBack = true;
    run(20_000, 100, 1);

    assertThat(crowd.refusals).isBetween(10_000, 20 * 10_000);
    assertThat(crowd.unusedTurns).isZero();
  }

  @Test
  void buyersWaitAboutEquallyLongHoweverUnevenlyTheyAreSpread() {
    var random = new Random(1);
    crowd.door = () -> Math.min(4, Integer.numberOfTrailingZeros(random.nextInt()) / 2);
    crowd.connections = 8000;
    run(5000, 100, 10);
    crowd.resetCounts();
    run(5000, 100, 10);

    assertThat(crowd.entries.subList(0, 4))
        .allSatisfy(entry -> assertThat(entry.longestWaitMillis).isBetween(600, 1000));
  }

  @Test
  void aSlowDiskCostsACrowdNoTurns() {
    crowd.gateMillis = 600;
    run(5000, 100, 10);
    crowd.resetCounts();
    run(5000, 100, 10);

    assertThat(crowd.unusedTurns).isZero();
    assertThat(crowd.queuedAtOwner()).isLessThan(10 * 250);
  }

  @Test
  void threeHundredNodesTogetherOfferASmallOwnerWhatItTakes() {
    crowd = new Crowd(300);
    for (int tick = -500; tick < 100; tick++) {
      if (tick == 0) {
        crowd.resetCounts();
      }
      crowd.step(200, 10, 40);
    }

    assertThat(crowd.reachedOwner).as("of 20,000, for one that takes 4,000").isLessThan(4400);
    assertThat(crowd.unusedTurns).isZero();
  }

  /** Each of them has a credit, and together those are half a minute of work. */
  @Test
  void threeHundredNodesKeepASlowObjectsQueueWithinItsDeadline() {
    crowd = new Crowd(300);
    for (int tick = 0; tick < 6000; tick++) {
      if (tick == 3000) {
        crowd.resetCounts();
      }
      crowd.step(1, 10, tick % 10 == 0 ? 1 : 0);
    }

    assertThat(crowd.served).isEqualTo(300);
    assertThat(crowd.queuedAtOwner()).isLessThanOrEqualTo(55);
  }

  @Test
  void nodesThatKnowNoCreditsAreRefusedBeforeTheirRequestsWouldTimeOut() {
    crowd.knowsCredits = false;
    play(0, _ -> 7);

    assertThat(crowd.longestWaitMillis).isLessThan(10_000);
    assertThat(crowd.timeOuts).isZero();
    assertThat(crowd.unusedTurns).isZero();
  }

  private void assertHeldToItsCredits(int turnsPerMilli) {
    assertThat(crowd.queuedAtOwner()).isLessThan(turnsPerMilli * 210);
    crowd.resetCounts();
    run(2000, DUE_PER_MILLI, turnsPerMilli);
    assertNobodyWaited(WAIT_MILLIS_MAX);
    assertThat(crowd.unusedTurns).isZero();
  }

  private void assertNobodyWaited(int millis) {
    assertThat(crowd.longestWaitMillis).isLessThan(millis);
    assertThat(crowd.longestRefusalMillis).isLessThan(millis);
    assertThat(crowd.timeOuts).isZero();
  }

  private void run(int millis, int duePerMilli, int turnsPerMilli) {
    for (int left = millis; left > 0; left--) {
      crowd.step(duePerMilli, 1, turnsPerMilli);
    }
  }

  /** Plays 20 s, a millisecond at a time. */
  private void play(int inherited, IntUnaryOperator turnsAt) {
    crowd.outside = inherited;
    for (int millis = 0; millis < 20_000; millis++) {
      crowd.step(DUE_PER_MILLI, 1, turnsAt.applyAsInt(millis));
    }
  }
}
