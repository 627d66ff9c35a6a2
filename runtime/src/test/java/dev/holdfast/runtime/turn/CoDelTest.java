package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * Plays an object and its crowd, with 20 arrivals due in each millisecond unless a test says
 * otherwise.
 */
class CoDelTest {
  private static final long MILLI = 1_000_000;
  private static final int DUE_PER_MILLI = 20;
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int LONG_AGO = 60_000;
  private static final int WAVE = 5000;

  private int queued;
  private int idleMillis;
  private int firstRefusalMillis = -1;

  @Test
  void aQueueThatAStallLeftIsWorkedOffWithNoRefusal() {
    play(LONG_AGO, 34_000, UNLIMITED, _ -> 26);

    assertThat(firstRefusalMillis).isNegative();
    assertThat(queued).isZero();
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
  void aQueueThatStandsOrGrowsIsCutBackAfterABurst() {
    play(LONG_AGO, 0, 4000, _ -> 7);

    assertThat(firstRefusalMillis).isBetween(1000, 1100);
    assertThat(queued).isLessThan(7 * 50);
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

    assertThat(firstRefusalMillis).isBetween(10_000, 10_500);
    assertThat(queued).isLessThan(15 * 50);
  }

  @Test
  void notEvenANewOwnerAdmitsWhatWouldWaitPastTheDeadline() {
    play(0, 14_000, UNLIMITED, _ -> 1);

    assertThat(firstRefusalMillis).isBetween(1000, 1100);
  }

  @Test
  void anObjectThatShedsIsNeverIdle() {
    play(LONG_AGO, 0, UNLIMITED, millis -> millis % 2000 < 1000 ? 3 : 15);

    assertThat(firstRefusalMillis).isPositive();
    assertThat(idleMillis).isZero();
  }

  @Test
  void wavesThatAreLittleWorkAreAdmittedWhole() {
    assertThat(new Waves().play(5000, 900, 9)).isEqualTo(900);
  }

  @Test
  void aShowThatKeepsUpOnASlowHostIsNotCutBackWhenItHiccups() {
    var waves = new Waves();
    waves.play(4000, 300, 15);

    assertThat(waves.play(1, WAVE, 100)).isEqualTo(WAVE);
  }

  @Test
  void aSmallQueueOnAHostThatIsAlwaysLateIsNotRefused() {
    assertThat(new Waves().play(100, 300, 100)).isEqualTo(300);
  }

  @Test
  void aBurstIsAdmittedWholeAndSoIsTheNext() {
    var waves = new Waves();
    for (int burst = 0; burst < 10; burst++) {
      assertThat(waves.play(8, WAVE, 100)).isEqualTo(WAVE);
      waves.play(1, 1, 5);
    }
  }

  @Test
  void aCrowdThatWaitsForTheLoopIsHeldBackForAsLongAsItStays() {
    var waves = new Waves();

    assertThat(waves.play(15, WAVE, 100)).isBetween(1_900, 2_100);
    assertThat(waves.play(1000, WAVE, 8)).isBetween(1_900, 2_100);
    waves.now += 1000 * MILLI;
    assertThat(waves.play(1, WAVE, 5)).isEqualTo(WAVE);
  }

  /** Plays 20 s. Those who are due wait outside while all the clients' connections are in use. */
  private void play(int ownedMillis, int inherited, int connections, IntUnaryOperator turnsAt) {
    var codel = new CoDel(Limits.DEFAULTS, -ownedMillis * MILLI);
    int outside = inherited;
    for (int millis = 0; millis < 20_000; millis++) {
      long now = millis * MILLI;
      for (outside += DUE_PER_MILLI; outside > 0 && queued < connections; outside--) {
        if (codel.admits(queued, now)) {
          queued++;
        } else if (firstRefusalMillis < 0) {
          firstRefusalMillis = millis;
        }
      }
      int possible = turnsAt.applyAsInt(millis);
      int turns = Math.min(possible, queued);
      idleMillis += turns < possible ? 1 : 0;
      codel.onBatch(MILLI * turns / possible, turns, queued, now);
      queued -= turns;
    }
  }

  /** Turns of 10 µs, which go round in waves because the loop is what is slow. */
  private static final class Waves {
    final CoDel codel = new CoDel(Limits.DEFAULTS, 0);
    long now = LONG_AGO * MILLI;

    /** Returns how much of the last wave was admitted. */
    int play(int count, int size, int millis) {
      int admitted = 0;
      for (int wave = 0; wave < count; wave++) {
        admitted = 0;
        while (admitted < size && codel.admits(admitted, now)) {
          admitted++;
        }
        now += millis * MILLI;
        codel.onBatch(admitted * 10_000L, admitted, admitted, now);
      }
      return admitted;
    }
  }
}
