package dev.holdfast.runtime.object.turn;

import dev.holdfast.replication.Ownership;
import dev.holdfast.runtime.port.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A6: knows whether a majority has just confirmed an ownership. A call passes the gate once, and
 * may leave much later, when a successor of which this node has not heard has cancelled it. For the
 * loop, but where a method says otherwise.
 */
public final class OwnerConfirmation {
  /** How long a confirmation counts from its arrival, so that a cut-off owner soon stops. */
  private static final long VALID_MILLIS = 500;

  /** A margin for clocks that run at different rates. */
  private static final long DRIFT_MILLIS = 100;

  /**
   * How long it counts from its question, which came before any successor. So a successor need only
   * wait this long. A shard whose majority takes longer to answer sends no calls.
   */
  private static final long LEASE_MILLIS =
      Duration.ofNanos(Ownership.FORMER_OWNER_NANOS_MAX).toMillis() - DRIFT_MILLIS;

  private static final long RENEWAL_MILLIS = 100;

  /** Later questions then go unrecorded, until a majority answers again. */
  private static final int QUESTIONS_MAX = 1024;

  private final Ownership ownership;
  private final Clock clock;

  // The entries and rounds that a majority has yet to accept.
  private final ArrayDeque<Question> positions = new ArrayDeque<>();
  private final ArrayDeque<Question> rounds = new ArrayDeque<>();

  private final long beganAtNanos;
  private boolean isAlone;
  private Reading ranAt;
  private Reading askedAt;
  private volatile @Nullable Reading confirmedAt;

  private record Question(long number, Reading askedAt) {}

  /** Of both clocks, since only the wall clock counts the time for which a host is suspended. */
  private record Reading(long nanos, long wallMillis) {
    long millisSince(Reading earlier) {
      return Math.max(
          TimeUnit.NANOSECONDS.toMillis(nanos - earlier.nanos), wallMillis - earlier.wallMillis);
    }

    Reading minus(long millis) {
      return new Reading(nanos - TimeUnit.MILLISECONDS.toNanos(millis), wallMillis - millis);
    }
  }

  OwnerConfirmation(Ownership ownership, Clock clock) {
    this.ownership = ownership;
    this.clock = clock;
    ranAt = now();
    askedAt = ranAt;
    beganAtNanos = ranAt.nanos;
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

  /** Returns true once, as every former owner has stepped down or run out of its lease. */
  public boolean becomesAlone() {
    boolean becomes =
        !isAlone
            && (ranAt.nanos - beganAtNanos >= Ownership.FORMER_OWNER_NANOS_MAX
                || ownership.isFollowedByAll());
    isAlone |= becomes;
    return becomes;
  }

  boolean hasBecomeAlone() {
    return isAlone;
  }

  /** Returns whether no former owner can begin an attempt any more. */
  boolean isAlone() {
    return isAlone || ownership.isFollowedByAll();
  }

  /** Notes an entry and a round that have yet to be sent. Zero stands for none. */
  void onAsked(long position, long round) {
    noticeStall();
    note(positions, position);
    note(rounds, round);
    // While entries take too long to be synced, rounds may yet be quick enough.
    if (round != 0 || (position != 0 && isConfirmed())) {
      askedAt = ranAt;
    }
  }

  void advanced() {
    noticeStall();
    settle(positions, ownership.committed());
    settle(rounds, ownership.confirmedRound());
  }

  private void note(ArrayDeque<Question> questions, long number) {
    if (number != 0 && questions.size() < QUESTIONS_MAX) {
      questions.add(new Question(number, ranAt));
    }
  }

  private void settle(ArrayDeque<Question> questions, long reached) {
    while (!questions.isEmpty() && questions.element().number <= reached) {
      Reading questionAt = questions.remove().askedAt;
      if (questionAt.nanos - askedAt.nanos > 0) {
        askedAt = questionAt;
      }
      long leftMillis = LEASE_MILLIS - ranAt.millisSince(questionAt);
      Reading asOf = ranAt.minus(Math.max(0, VALID_MILLIS - leftMillis));
      Reading last = confirmedAt;
      if (last == null || ranAt.millisSince(asOf) <= ranAt.millisSince(last)) {
        confirmedAt = asOf;
      }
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
