package dev.holdfast.runtime.turn;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.Limits;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MailboxTest {
  private static final long TURN_NANOS = 30_000;

  private final Mailbox mailbox = new Mailbox();

  @Test
  void onlyOneWorkerIsSentUntilItFindsTheMailboxEmpty() {
    assertThat(mailbox.add(new Knock(), 0)).isTrue();
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(mailbox.add(new Knock(), 0)).isFalse();
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(mailbox.take(0)).isNull();
    assertThat(mailbox.add(new Knock(), 0)).isTrue();
  }

  @Test
  void whatIsOwedLetsArrivalsPassUntilItsPatienceEndsOrNoneIsLeft() {
    Event first = new Knock();
    Event second = new Knock();
    var arrivals = List.of(new Knock(), new Knock());
    mailbox.owe(first, 0, 100);
    mailbox.owe(second, 50, 100);
    arrivals.forEach(arrival -> mailbox.add(arrival, 60));

    assertThat(takeAt(99)).isSameAs(arrivals.get(0));
    assertThat(takeAt(100)).isSameAs(first);
    assertThat(takeAt(101)).isSameAs(arrivals.get(1));
    assertThat(takeAt(102)).isSameAs(second);
  }

  @Test
  void anEventWithNoPatienceGoesBeforeArrivalsAndSoDoThoseAheadOfIt() {
    Event ahead = new Chore();
    Event timer = new Chore();
    Event behind = new Chore();
    var arrival = new Knock();
    mailbox.add(arrival, 0);
    mailbox.owe(ahead, 0, 100);
    mailbox.owe(timer, 0, 0);
    mailbox.owe(behind, 0, 100);

    assertThat(takeAt(1)).isSameAs(ahead);
    assertThat(takeAt(2)).isSameAs(timer);
    assertThat(takeAt(3)).isSameAs(arrival);
    assertThat(takeAt(4)).isSameAs(behind);
  }

  @Test
  void timersThatNeverLetUpTakeTurnsWithArrivalsAfterAMoment() {
    mailbox.owe(new Chore(), 0, 0);
    int arrivalTurns = 0;
    for (long now = 0; now < TimeUnit.SECONDS.toNanos(1); now += 5_000_000) {
      mailbox.owe(new Chore(), now, 0);
      mailbox.add(new Knock(), now);
      arrivalTurns += takeAt(now) instanceof Arrival ? 1 : 0;
    }
    assertThat(arrivalTurns).isBetween(70, 80);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAStallQuickTimersStillKeepUpBesideSlowReads(boolean stallsInATimer) {
    long readNanos = TimeUnit.MILLISECONDS.toNanos(20);
    long stallNanos = TimeUnit.MILLISECONDS.toNanos(600);
    for (int i = 0; i < 400; i++) {
      mailbox.add(new Knock(), 0);
    }
    long dueAt = 0;
    long longestWait = 0;
    boolean stalled = false;
    for (long now = 0; now < TimeUnit.SECONDS.toNanos(8); ) {
      for (; dueAt <= now; dueAt += TimeUnit.MILLISECONDS.toNanos(5)) {
        mailbox.owe(new Chore(), dueAt, 0);
      }
      Mailbox.Letter next = requireNonNull(mailbox.take(now));
      boolean isTimer = !(next.event() instanceof Arrival);
      if (isTimer) {
        longestWait = Math.max(longestWait, now - next.postedAtNanos());
      }
      now += isTimer ? TURN_NANOS : readNanos;
      if (!stalled && now > 5 * readNanos && isTimer == stallsInATimer) {
        stalled = true;
        now += stallNanos;
      }
    }
    assertThat(longestWait).isBetween(stallNanos - readNanos, stallNanos + 2 * readNanos);
  }

  @Test
  void aWorkerThatComesLateBeginsWithWhatIsOwed() {
    mailbox.owe(new Chore(), 0, 0);
    takeAt(0);
    assertThat(mailbox.take(0)).isNull();
    Event timer = new Chore();
    mailbox.owe(timer, 0, 0);
    mailbox.add(new Knock(), 0);

    assertThat(takeAt(TimeUnit.SECONDS.toNanos(1))).isSameAs(timer);
  }

  @Test
  void arrivalsDoNotQueueWhileTurnsAreBrieflyTooSlowForThemAndTheirAnswers() {
    long patience = new Backlog(Limits.DEFAULTS, 0).patienceNanos();
    long pairNanos = 3 * TURN_NANOS / 2;
    long longestWait = 0;
    long postedAt = 0;
    for (long now = 0; now < TimeUnit.MILLISECONDS.toNanos(200); now += TURN_NANOS) {
      for (; postedAt <= now; postedAt += pairNanos) {
        mailbox.owe(new Chore(), postedAt, patience);
        mailbox.add(new Knock(), postedAt);
      }
      Mailbox.Letter next = requireNonNull(mailbox.take(now));
      if (next.event() instanceof Arrival) {
        longestWait = Math.max(longestWait, now - next.postedAtNanos());
      }
    }
    assertThat(longestWait).isLessThanOrEqualTo(TURN_NANOS);
  }

  @Test
  void atThreeTimesItsCapacityAnObjectStaysBusyAndItsQueueShort() {
    long longestLateWait = 0;
    for (long now = 0; now < TimeUnit.SECONDS.toNanos(10); now += TURN_NANOS) {
      for (int i = 0; i < 3; i++) {
        if (mailbox.forecastNanos(now, Limits.DEFAULTS) <= Limits.DEFAULTS.queueDelayNanos()) {
          mailbox.add(new Knock(), now);
        }
      }
      Mailbox.Letter next = mailbox.take(now);
      assertThat(next).isNotNull();
      if (now > TimeUnit.SECONDS.toNanos(4)) {
        longestLateWait = Math.max(longestLateWait, now - next.postedAtNanos());
      }
    }
    assertThat(longestLateWait).isLessThan(2 * Limits.DEFAULTS.queueDelayNanos());
  }

  @Test
  void urgentArrivalsPassTheQueueButTakeOnlyHalfOfTheTime() {
    for (int i = 0; i < 1_000; i++) {
      mailbox.add(new Knock(), 0);
      mailbox.add(new Urgent(), 0);
    }

    assertThat(takeAt(0)).isInstanceOf(Urgent.class);
    long urgentTurns =
        LongStream.rangeClosed(1, 1_000)
            .filter(turn -> takeAt(turn * 10_000_000) instanceof Urgent)
            .count();
    assertThat(urgentTurns).isBetween(490L, 510L);
  }

  private Event takeAt(long nowNanos) {
    return requireNonNull(mailbox.take(nowNanos)).event();
  }

  private static final class Urgent extends Chore implements Arrival {
    @Override
    public boolean isUrgent() {
      return true;
    }

    @Override
    public void refused() {}

    @Override
    public void abandoned() {}

    @Override
    public int weightBytes() {
      return 0;
    }
  }

  private static class Chore implements Event {
    @Override
    public void run(Turn turn) {}

    @Override
    public void failed(Turn turn, ApplicationException failure) {}
  }
}
