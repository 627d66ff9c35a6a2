package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.Limits;

/**
 * An object's arrivals, from their admission until the loop has taken back their turns, and the
 * verdict on whether they are too many. For the loop only.
 *
 * <p>They are <em>late</em> if they have waited too long for longer than a burst. The {@link
 * Mailbox} sees that only if turns are what is slow. With quick turns it is the loop that falls
 * behind: the mailbox runs dry between waves, and every shard on the node waits for each wave to
 * pass. So the wait in both queues counts. The wait at the gate does not, because turning requests
 * away would not make a disk or a link any faster.
 *
 * <p>They are also late if many have waited less, but for longer. Clients with few connections keep
 * most of their queue to themselves, and all that shows here is one that never goes away.
 *
 * <p>A stall makes them late too, and then refusing them would only turn a delay into failures. So
 * a queue that is getting shorter is left to drain. A new owner is also given time: its caches and
 * its code may be cold, and most of what it inherits may still be waiting for a connection, out of
 * its sight. Any other late object is <em>crowded</em>, and is held to an allowance until its crowd
 * has gone.
 */
final class Backlog {
  /** Enough to keep a worker and the loop busy, and a few milliseconds' work for the loop. */
  static final int LEAST_ALLOWANCE = 512;

  /**
   * While the loop keeps up, a queue hurts no other object, and one this long keeps the worker busy
   * through the gaps between arrivals.
   */
  private static final long CROWDED_QUEUE_NANOS = 20_000_000;

  /** A loop that takes longer than this on average to take a turn back is not keeping up. */
  private static final long LOOP_WAIT_NANOS_MAX = 5_000_000;

  /** Waits are averaged over this part of a burst's length, which evens out the waves. */
  private static final int SPANS_PER_BURST = 4;

  /** A queue is standing while it averages this part of the wait that is too long. */
  private static final int STANDING_PART = 5;

  private static final double FADING = 0.9;

  private static final int PATIENCES_PER_BURST = 5;

  private final Limits limits;
  private final long ownedSinceNanos;
  private final Tide tide;

  private int arrivals;
  private long spanBeganNanos;
  private long spanWaitNanos;
  private long spanLoopWaitNanos;
  private int spanTurns;

  /** How far the spans since the queue last went away add up to being late, which is at 1. */
  private double lateness;

  private boolean crowded;
  private long allowance = LEAST_ALLOWANCE;
  private long pressedAtNanos;

  Backlog(Limits limits, long ownedSinceNanos) {
    this.limits = limits;
    this.ownedSinceNanos = ownedSinceNanos;
    tide = new Tide(ownedSinceNanos);
  }

  /** Judges an arrival, for which the mailbox forecasts a wait of {@code forecastNanos}. */
  boolean admits(long forecastNanos, long nowNanos) {
    boolean draining = tide.isFalling(arrivals, nowNanos, limits.burstNanos() / 2);
    boolean congested = forecastNanos > limits.queueDelayNanos();
    crowded &= nowNanos - pressedAtNanos < limits.burstNanos();
    if (!crowded && (congested || hasBeenLate(nowNanos))) {
      boolean newlyOwned = nowNanos - ownedSinceNanos < limits.deadlineNanos();
      // Past the deadline, the choice is only between a 429 now and a 503 then.
      crowded = !(draining || newlyOwned) || forecastNanos > limits.deadlineNanos();
      pressedAtNanos = nowNanos;
    }
    if (crowded && (congested || arrivals >= allowance)) {
      pressedAtNanos = nowNanos;
      return false;
    }
    return true;
  }

  /**
   * Returns for how long an event that can wait may let arrivals pass. A crowd will not be gone in
   * a moment, so then the work that the object has taken on goes before more.
   */
  long patienceNanos() {
    return crowded ? 0 : limits.burstNanos() / PATIENCES_PER_BURST;
  }

  void entered() {
    arrivals++;
  }

  void left(long mailboxWaitNanos, long loopWaitNanos, long nowNanos) {
    arrivals--;
    long ageNanos = nowNanos - spanBeganNanos;
    long spanNanos = limits.burstNanos() / SPANS_PER_BURST;
    if (spanTurns == 0 || ageNanos >= spanNanos) {
      lateness = ageNanos < 2 * spanNanos ? latenessAfterSpan(ageNanos) : 0;
      boolean loopKeepsUp = spanLoopWaitNanos <= spanTurns * LOOP_WAIT_NANOS_MAX;
      long fits = spanTurns * CROWDED_QUEUE_NANOS / Math.max(spanNanos, ageNanos);
      allowance = Math.max(LEAST_ALLOWANCE, loopKeepsUp ? fits : allowance / 2);
      spanBeganNanos = nowNanos;
      spanWaitNanos = 0;
      spanLoopWaitNanos = 0;
      spanTurns = 0;
    }
    spanWaitNanos += mailboxWaitNanos + loopWaitNanos;
    spanLoopWaitNanos += loopWaitNanos;
    spanTurns++;
  }

  private double latenessAfterSpan(long ageNanos) {
    long waitNanos = spanWaitNanos / Math.max(1, spanTurns);
    long standingNanos = limits.queueDelayNanos() / STANDING_PART;
    double excess =
        (double) (waitNanos - standingNanos) / (limits.queueDelayNanos() - standingNanos);
    if (excess <= 0) {
      return 0;
    }
    // By Little's law. A few that wait a little are a slow host's doing, and no crowd.
    boolean many = spanWaitNanos > LEAST_ALLOWANCE * ageNanos;
    if (excess < 1 && !many) {
      return lateness * FADING;
    }
    // No span counts for more than its part of a burst, so one stall is never enough.
    return Math.min(1, lateness + Math.min(1, excess) / SPANS_PER_BURST);
  }

  private boolean hasBeenLate(long nowNanos) {
    return lateness >= 1 && nowNanos - spanBeganNanos < limits.burstNanos() / 2;
  }
}
