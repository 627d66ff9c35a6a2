package dev.holdfast.runtime.admission;

import dev.holdfast.runtime.port.Limits;

/**
 * Says whether an object is overloaded, after Nichols and Jacobson's controlled delay. For the loop
 * only.
 *
 * <p>A burst may queue for as long as it takes. A queue is <em>standing</em> once it has stayed
 * above its target for a whole interval, and is not getting shorter. It is then held to the target,
 * until an interval passes with no refusal. So an arrival is refused only while the worker has
 * plenty to do.
 *
 * <p>A queue is measured by the work in it, and not by how long it has waited. A slow host or disk
 * makes a few requests wait long, and refusing those would help nobody. Arrivals at the gate count
 * towards a standing queue, because a crowd goes round in waves, between which the mailbox is
 * empty.
 *
 * <p>A new owner is given a request's deadline to catch up. It may be cold, and most of what it
 * inherits may be waiting for a connection, where it cannot see that queue drain.
 */
public final class CoDel {
  /**
   * However quick their turns, this many arrivals are some milliseconds' work for the loop, which
   * all of the node's objects wait for.
   */
  static final int TARGET_LENGTH_MAX = 1024;

  /** A queue that has not lost this part of its length in half an interval is not draining. */
  private static final int LEAST_FALL = 20;

  private final Limits limits;
  private final long ownedSinceNanos;

  private int queued;
  private int unanswered;

  // The time of all turns, and the arrivals among them. Both are halved after an interval's work.
  private long busyNanos;
  private double served;

  private boolean aboveTarget;
  private long aboveSinceNanos;
  private long sampledAtNanos;
  private int sampledLength;

  private boolean standing;
  private boolean dropping;
  private long droppedAtNanos;

  CoDel(Limits limits, long ownedSinceNanos) {
    this.limits = limits;
    this.ownedSinceNanos = ownedSinceNanos;
  }

  /** An arrival has joined the queue. */
  public void onQueued() {
    queued++;
    unanswered++;
  }

  /** An arrival has left the queue without a turn. */
  public void onDropped() {
    queued--;
    unanswered--;
  }

  /** A batch has reached the loop, whose turns took so long and were for so many arrivals. */
  public void onBatch(long nanos, int arrivals, long nowNanos) {
    queued -= arrivals;
    busyNanos += nanos;
    served += arrivals;
    if (busyNanos > limits.burstNanos()) {
      busyNanos /= 2;
      served /= 2;
    }
    if (!isAboveTarget(unanswered)) {
      aboveTarget = false;
    } else if (!aboveTarget) {
      aboveTarget = true;
      aboveSinceNanos = nowNanos;
      standing = false;
      sample(nowNanos);
    } else if (nowNanos - sampledAtNanos >= limits.burstNanos() / 2) {
      boolean draining = unanswered < sampledLength - sampledLength / LEAST_FALL;
      sample(nowNanos);
      standing = isLate(nowNanos) && !draining;
    }
  }

  /** A turn had to wait so long before it began, as each that is behind it may have to. */
  public void onTurnDelayed(long nanos) {
    busyNanos += nanos;
  }

  /** The turns of so many arrivals have passed the gate. */
  public void onAnswered(int arrivals) {
    unanswered -= arrivals;
  }

  boolean refuses(long nowNanos) {
    dropping &= nowNanos - droppedAtNanos < limits.burstNanos();
    // A burst that ended in one large batch must not count against the next, however much later.
    aboveTarget &= unanswered > 0 || nowNanos - sampledAtNanos < limits.burstNanos();
    if (aboveTarget && standing && nowNanos - ownedSinceNanos >= limits.deadlineNanos()) {
      dropping = true;
      droppedAtNanos = nowNanos;
    }
    // Past the deadline, the choice is only between a 429 now and a 503 then.
    boolean refuses =
        dropping
            ? isAboveTarget(queued)
            : isLate(nowNanos) && takesLonger(queued, limits.deadlineNanos());
    if (refuses) {
      droppedAtNanos = nowNanos;
    }
    return refuses;
  }

  private boolean isAboveTarget(int length) {
    return length >= TARGET_LENGTH_MAX || takesLonger(length, limits.queueDelayNanos());
  }

  /** The first arrival is having its turn, and is no queue however long that takes. */
  private boolean takesLonger(int length, long nanos) {
    return (length - 1) * busyNanos > nanos * Math.max(0.5, served);
  }

  private boolean isLate(long nowNanos) {
    return aboveTarget && nowNanos - aboveSinceNanos >= limits.burstNanos();
  }

  private void sample(long nowNanos) {
    sampledLength = unanswered;
    sampledAtNanos = nowNanos;
  }
}
