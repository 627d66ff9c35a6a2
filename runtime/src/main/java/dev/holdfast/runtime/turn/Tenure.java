package dev.holdfast.runtime.turn;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A6: knows whether a majority has just confirmed an ownership. A call passes the gate once, and
 * may leave much later, when a successor of which this node has not heard has cancelled it. For the
 * loop, but where a method says otherwise.
 */
public final class Tenure {
  /** How long a confirmation counts, which is less than it takes to replace a silent owner. */
  private static final long VALID_MILLIS = 500;

  private static final long RENEWAL_MILLIS = 100;

  /** Later questions then go unrecorded, until a majority answers again. */
  private static final int QUESTIONS_MAX = 1024;

  private final Ownership ownership;
  private final Clock clock;

  // The entries and rounds that a majority has yet to accept.
  private final ArrayDeque<Long> positions = new ArrayDeque<>();
  private final ArrayDeque<Long> rounds = new ArrayDeque<>();

  private Reading ranAt;
  private Reading askedAt;
  private volatile @Nullable Reading confirmedAt;

  /** Of both clocks, since only the wall clock counts the time for which a host is suspended. */
  private record Reading(long nanos, long wallMillis) {
    long millisSince(Reading earlier) {
      return Math.max(
          TimeUnit.NANOSECONDS.toMillis(nanos - earlier.nanos), wallMillis - earlier.wallMillis);
    }
  }

  Tenure(Ownership ownership, Clock clock) {
    this.ownership = ownership;
    this.clock = clock;
    ranAt = now();
    askedAt = ranAt;
  }

  /** For any thread: returns whether an attempt may leave now. */
  public boolean isConfirmed() {
    Reading last = confirmedAt;
    return last != null && now().millisSince(last) < VALID_MILLIS;
  }

  /** Call this at each tick. While it is needed, a quiet shard asks for rounds of its own. */
  public void tick(boolean isNeeded) {
    noticeStall();
    if (isNeeded && ranAt.millisSince(askedAt) >= RENEWAL_MILLIS) {
      onAsked(0, ownership.nextRound());
    }
  }

  /** Notes an entry and a round that have yet to be sent. Zero stands for none. */
  void onAsked(long position, long round) {
    noticeStall();
    note(positions, position);
    note(rounds, round);
  }

  void advanced() {
    noticeStall();
    settle(positions, ownership.committed());
    settle(rounds, ownership.confirmedRound());
  }

  private void note(ArrayDeque<Long> questions, long number) {
    if (number != 0 && questions.size() < QUESTIONS_MAX) {
      questions.add(number);
      askedAt = ranAt;
    }
  }

  private void settle(ArrayDeque<Long> questions, long reached) {
    while (!questions.isEmpty() && questions.element() <= reached) {
      questions.remove();
      confirmedAt = ranAt;
    }
  }

  /** An acknowledgment that lay in a socket throughout a pause says nothing of the present. */
  private void noticeStall() {
    Reading now = now();
    if (now.millisSince(ranAt) >= VALID_MILLIS) {
      positions.clear();
      rounds.clear();
    }
    ranAt = now;
  }

  private Reading now() {
    return new Reading(clock.nanos(), clock.wallMillis());
  }
}
