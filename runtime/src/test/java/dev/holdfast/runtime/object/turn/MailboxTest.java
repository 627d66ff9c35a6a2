package dev.holdfast.runtime.object.turn;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.object.turn.Mailbox.Receipt;
import dev.holdfast.runtime.port.Refusal;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MailboxTest {
  private static final long TURN_NANOS = 30_000;
  private static final long MILLI = 1_000_000;

  private final Mailbox mailbox = new Mailbox(new Intake());

  @Test
  void onlyOneWorkerIsSentUntilItFindsTheMailboxEmpty() {
    assertThat(add(new Knock(), 0)).isEqualTo(Receipt.SEND_WORKER);
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(mailbox.take(0)).isNull();
    assertThat(add(new Knock(), 0)).isEqualTo(Receipt.NOTHING);
    assertThat(mailbox.intake.leave()).isFalse();
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(mailbox.take(0)).isNull();
    assertThat(mailbox.intake.leave()).isTrue();
    assertThat(add(new Knock(), 0)).isEqualTo(Receipt.SEND_WORKER);
  }

  @Test
  void answersThatNeverLetUpStandBackForAMomentAndThenShareTheTime() {
    int arrivalTurns = 0;
    for (long now = 0; now < 400 * MILLI; now += MILLI) {
      for (int i = 0; i < 2; i++) {
        add(new Answer(), now);
        add(new Knock(), now);
      }
      arrivalTurns += takeAt(now) instanceof ExternalEvent ? 1 : 0;
    }

    assertThat(arrivalTurns).isBetween(200 + 99, 200 + 100);
  }

  @Test
  void arrivalsDoNotQueueWhileTurnsAreBrieflyTooSlowForThemAndTheirAnswers() {
    long pairNanos = 3 * TURN_NANOS / 2;
    long longestWait = 0;
    long postedAt = 0;
    for (long now = 0; now < 200 * MILLI; now += TURN_NANOS) {
      for (; postedAt <= now; postedAt += pairNanos) {
        add(new Answer(), postedAt);
        add(new Knock(), postedAt);
      }
      MailboxEntry next = requireNonNull(mailbox.take(now));
      if (next.event instanceof ExternalEvent) {
        longestWait = Math.max(longestWait, now - next.postedAtNanos);
      }
    }

    assertThat(longestWait).isLessThanOrEqualTo(TURN_NANOS);
  }

  @Test
  void anArrivalPassesNoAnswerThatHadRunOutOfPatienceWhenItCame() {
    for (int i = 0; i < 3; i++) {
      add(new Answer(), 0);
    }
    add(new Answer(), MILLI);
    add(new Knock(), 250 * MILLI);

    assertThat(
            LongStream.range(250, 255).mapToObj(at -> takeAt(at * MILLI) instanceof ExternalEvent))
        .containsExactly(false, false, false, true, false);
  }

  @Test
  void anArrivalPassesNoEarlierEventThatCannotWaitNorThoseAheadOfThat() {
    add(new Answer(), 0);
    add(new Answer(), 0);
    add(new Chore(), 0);
    add(new Answer(), 0);
    add(new Knock(), 0);

    assertThat(LongStream.range(0, 5).mapToObj(at -> takeAt(at * MILLI) instanceof ExternalEvent))
        .containsExactly(false, false, false, true, false);
  }

  @Test
  void timersThatNeverLetUpTakeTurnsWithArrivalsAfterAMoment() {
    add(new Chore(), 0);
    int arrivalTurns = 0;
    for (long now = 0; now < 1000 * MILLI; now += 5 * MILLI) {
      add(new Chore(), now);
      add(new Knock(), now);
      arrivalTurns += takeAt(now) instanceof ExternalEvent ? 1 : 0;
    }

    assertThat(arrivalTurns).isBetween(70, 80);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAStallQuickTimersStillKeepUpBesideSlowReads(boolean stallsInATimer) {
    long readNanos = 20 * MILLI;
    long stallNanos = 600 * MILLI;
    for (int i = 0; i < 400; i++) {
      add(new Knock(), 0);
    }
    long dueAt = 0;
    long longestWait = 0;
    boolean stalled = false;
    for (long now = 0; now < 8000 * MILLI; ) {
      for (; dueAt <= now; dueAt += 5 * MILLI) {
        add(new Chore(), dueAt);
      }
      MailboxEntry next = requireNonNull(mailbox.take(now));
      boolean isTimer = !(next.event instanceof ExternalEvent);
      if (isTimer) {
        longestWait = Math.max(longestWait, now - next.postedAtNanos);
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
  void aWorkerThatComesLateBeginsWithAnInternalEvent() {
    add(new Chore(), 0);
    takeAt(0);
    assertThat(mailbox.take(0)).isNull();
    Event timer = new Chore();
    add(timer, 0);
    add(new Knock(), 0);

    assertThat(takeAt(1000 * MILLI)).isSameAs(timer);
  }

  @Test
  void urgentArrivalsPassTheQueueButTakeOnlyHalfOfTheTime() {
    for (int i = 0; i < 1_000; i++) {
      add(new Knock(), 0);
      add(new Urgent(), 0);
    }
    assertThat(takeAt(0)).isInstanceOf(Urgent.class);

    long urgentTurns =
        LongStream.rangeClosed(1, 1_000)
            .filter(turn -> takeAt(turn * 10_000_000) instanceof Urgent)
            .count();

    assertThat(urgentTurns).isBetween(490L, 510L);
  }

  private Receipt add(Event event, long nowNanos) {
    return mailbox.intake.add(new MailboxEntry(event, MailboxEntry.Source.LOOP, nowNanos));
  }

  private Event takeAt(long nowNanos) {
    return requireNonNull(mailbox.take(nowNanos)).event;
  }

  private static class Chore implements Event {
    @Override
    public void run(Turn turn) {}

    @Override
    public void failed(Turn turn, ApplicationException failure) {}
  }

  private static final class Answer extends Chore {
    @Override
    public boolean canWait() {
      return true;
    }
  }

  private static class Knock extends Chore implements ExternalEvent {
    @Override
    public void refused(Refusal reason) {}

    @Override
    public int weightBytes() {
      return 0;
    }
  }

  private static final class Urgent extends Knock {
    @Override
    public boolean isUrgent() {
      return true;
    }
  }
}
