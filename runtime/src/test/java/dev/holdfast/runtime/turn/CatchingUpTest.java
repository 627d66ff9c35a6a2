package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A mailbox and its backlog, a millisecond at a time, with 20 arrivals due in each. */
class CatchingUpTest {
  private static final long MILLI = 1_000_000;
  private static final int DUE_PER_MILLI = 20;
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int LONG_AGO = 60_000;

  private final Mailbox mailbox = new Mailbox();
  private int queued;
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

    assertThat(firstRefusalMillis).isEqualTo(10_000);
    assertThat(queued).isLessThan(15 * 50);
  }

  @Test
  void notEvenANewOwnerAdmitsWhatWouldWaitPastTheDeadline() {
    play(0, 14_000, UNLIMITED, _ -> 1);

    assertThat(firstRefusalMillis).isEqualTo(1000);
  }

  /** Plays 20 s. Those who are due wait outside while all the clients' connections are in use. */
  private void play(int ownedMillis, int inherited, int connections, IntUnaryOperator turnsAt) {
    var backlog = new Backlog(Limits.DEFAULTS, -ownedMillis * MILLI);
    int outside = inherited;
    for (int millis = 0; millis < 20_000; millis++) {
      long now = millis * MILLI;
      for (outside += DUE_PER_MILLI; outside > 0 && queued < connections; outside--) {
        if (backlog.admits(mailbox.forecastNanos(now, Limits.DEFAULTS), now)) {
          backlog.entered();
          mailbox.add(new Knock(), now);
          queued++;
        } else if (firstRefusalMillis < 0) {
          firstRefusalMillis = millis;
        }
      }
      for (int turns = turnsAt.applyAsInt(millis); turns > 0; turns--) {
        Mailbox.Letter letter = mailbox.take(now);
        if (letter == null) {
          break;
        }
        queued--;
        backlog.left(now - letter.postedAtNanos(), 0, now);
      }
    }
  }
}
