package dev.holdfast.runtime.turn;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.guard.ApplicationException;
import dev.holdfast.runtime.port.Refusal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MailboxTest {
  private static final long TURN_NANOS = 30_000;
  private static final long PATIENCE = Mailbox.PATIENCE_NANOS;

  private final Mailbox mailbox = new Mailbox();

  @Test
  void onlyOneWorkerIsSentUntilItFindsTheMailboxEmpty() {
    assertThat(add(new Knock(), 0)).isTrue();
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(add(new Knock(), 0)).isFalse();
    assertThat(mailbox.take(0)).isNotNull();
    assertThat(mailbox.take(0)).isNull();
    assertThat(add(new Knock(), 0)).isTrue();
  }

  @Test
  void whatIsOwedLetsArrivalsPassUntilItsPatienceEndsOrNoneIsLeft() {
    Event first = new Patient();
    Event second = new Patient();
    var arrivals = List.of(new Knock(), new Knock());
    owe(first, 0);
    owe(second, 50);
    arrivals.forEach(arrival -> add(arrival, 60));

    assertThat(takeAt(PATIENCE - 1)).isSameAs(arrivals.get(0));
    assertThat(takeAt(PATIENCE)).isSameAs(first);
    assertThat(takeAt(PATIENCE + 1)).isSameAs(arrivals.get(1));
    assertThat(takeAt(PATIENCE + 2)).isSameAs(second);
  }

  @Test
  void aTimerEndsThePatienceOfTheAnswersAheadOfItAndOfNoOthers() {
    Event ahead = new Patient();
    Event timer = new Chore();
    Event behind = new Patient();
    IntStream.range(0, 10).forEach(_ -> add(new Knock(), 0));
    List.of(ahead, timer, behind).forEach(event -> owe(event, 0));

    var taken = LongStream.rangeClosed(1, 13).mapToObj(this::takeAt).toList();

    assertThat(taken.subList(0, 4)).containsSubsequence(ahead, timer);
    assertThat(taken.getLast()).isSameAs(behind);
  }

  @Test
  void arrivalsDoNotQueueWhileTurnsAreBrieflyTooSlowForThemAndTheirAnswers() {

    long pairNanos = 3 * TURN_NANOS / 2;
    long longestWait = 0;
    long postedAt = 0;
    for (long now = 0; now < TimeUnit.MILLISECONDS.toNanos(100); now += TURN_NANOS) {
      for (; postedAt <= now; postedAt += pairNanos) {
        owe(new Patient(), postedAt);
        add(new Knock(), postedAt);
      }
      Mailbox.Letter next = requireNonNull(mailbox.take(now));
      if (next.event() instanceof Arrival) {
        longestWait = Math.max(longestWait, now - next.postedAtNanos());
      }
    }
    assertThat(longestWait).isLessThanOrEqualTo(TURN_NANOS);
  }

  @Test
  void aFloodOfOverdueAnswersAndAFloodOfArrivalsEachGetHalfOfTheTime() {
    for (int i = 0; i < 10_000; i++) {
      owe(new Patient(), 0);
      add(new Knock(), 0);
    }

    long arrivalsNanos = 0;
    long waitedNanos = 0;
    for (long now = PATIENCE; now < 2 * PATIENCE; ) {
      boolean isArrival = takeAt(now) instanceof Arrival;
      long turnNanos = isArrival ? TURN_NANOS : 3 * TURN_NANOS;
      now += turnNanos;
      arrivalsNanos += isArrival ? turnNanos : 0;
      waitedNanos = isArrival ? 0 : waitedNanos + turnNanos;
      assertThat(waitedNanos).isLessThanOrEqualTo(6 * TURN_NANOS);
    }

    assertThat(arrivalsNanos).isBetween(49 * PATIENCE / 100, 51 * PATIENCE / 100);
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

  private boolean add(Arrival arrival, long nowNanos) {
    return mailbox.addAll(List.of(new Mailbox.Letter(arrival, nowNanos)), nowNanos);
  }

  private void owe(Event event, long nowNanos) {
    mailbox.addAll(List.of(new Mailbox.Letter(event, nowNanos)), nowNanos);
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
    public void refused(Refusal reason) {}

    @Override
    public void abandoned() {}

    @Override
    public int weightBytes() {
      return 0;
    }
  }

  private static final class Patient extends Chore {
    @Override
    public boolean canWait() {
      return true;
    }
  }

  private static class Chore implements Event {
    @Override
    public void run(Turn turn) {}

    @Override
    public void failed(Turn turn, ApplicationException failure) {}
  }
}
