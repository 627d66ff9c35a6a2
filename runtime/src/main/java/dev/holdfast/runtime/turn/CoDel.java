package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.Limits;

/**
 * The one rule that says whether an object is overloaded, after Nichols and Jacobson's controlled
 * delay. For the loop only.
 *
 * <p>A burst may queue for as long as it takes. A queue is <em>standing</em> once it has stayed
 * above the target for a whole interval, and is not getting shorter. From then on the mailbox is
 * held to twice the target, until an interval passes with no refusal. So an arrival is refused only
 * while the worker has plenty to do.
 *
 * <p>Queues are measured by the time that their turns take, and not by how long they have waited. A
 * slow host or disk makes a few requests wait long, and refusing those would help nobody. Arrivals
 * that wait for the loop or at the gate count towards a standing queue, because a crowd goes round
 * in waves, between which the mailbox is empty.
 *
 * <p>A new owner is given a request's deadline to catch up. It may be cold, and most of what it
 * inherits may be waiting for a connection, where it cannot see that queue drain.
 */
final class CoDel {
  /** A queue that has not lost this part of its length in half an interval is not draining. */
  private static final int LEAST_FALL = 20;

  private final Limits limits;
  private final long ownedSinceNanos;

  /**
   * The time of all turns, and the arrivals among them. Both are halved after an interval's work.
   */
  private long busyNanos;

  private long served;

  private boolean aboveTarget;
  private long aboveSinceNanos;
  private long sampledAtNanos;
  private int sampledLength;
  private boolean dropping;
  private long droppedAtNanos;

  CoDel(Limits limits, long ownedSinceNanos) {
    this.limits = limits;
    this.ownedSinceNanos = ownedSinceNanos;
  }

  /** Returns whether an arrival may join the {@code queued} ones that wait for a turn already. */
  boolean admits(int queued, long nowNanos) {
    dropping &= nowNanos - droppedAtNanos < limits.burstNanos();
    // Past the deadline, the choice is only between a 429 now and a 503 then.
    boolean refuses =
        dropping
            ? exceeds(queued, 2 * limits.queueDelayNanos())
            : isLate(nowNanos) && exceeds(queued, limits.deadlineNanos());
    if (refuses) {
      droppedAtNanos = nowNanos;
    }
    return !refuses;
  }

  /**
   * Hears of a batch of turns.
   *
   * @param arrivals how many of its turns were for arrivals
   * @param unanswered the arrivals in the mailbox and at the gate, this batch's included
   */
  void onBatch(long nanos, int arrivals, int unanswered, long nowNanos) {
    busyNanos += nanos;
    served += arrivals;
    if (busyNanos > limits.burstNanos()) {
      busyNanos /= 2;
      served = Math.ceilDiv(served, 2);
    }
    if (!exceeds(unanswered, limits.queueDelayNanos())) {
      aboveTarget = false;
    } else if (!aboveTarget) {
      aboveTarget = true;
      aboveSinceNanos = nowNanos;
      sample(unanswered, nowNanos);
    } else if (nowNanos - sampledAtNanos >= limits.burstNanos() / 2) {
      boolean draining = unanswered < sampledLength - sampledLength / LEAST_FALL;
      sample(unanswered, nowNanos);
      if (isLate(nowNanos) && !draining && nowNanos - ownedSinceNanos >= limits.deadlineNanos()) {
        dropping = true;
        droppedAtNanos = nowNanos;
      }
    }
  }

  /** The first is having its turn, and is no queue however long that takes. */
  private boolean exceeds(int arrivals, long nanos) {
    return arrivals > 1 && (arrivals - 1) * busyNanos > nanos * Math.max(1, served);
  }

  private boolean isLate(long nowNanos) {
    return aboveTarget && nowNanos - aboveSinceNanos >= limits.burstNanos();
  }

  private void sample(int length, long nowNanos) {
    sampledLength = length;
    sampledAtNanos = nowNanos;
  }
}
