package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.Limits;

/**
 * An object's arrivals, from their admission until the loop has taken back their turns. For the
 * loop only.
 *
 * <p>The {@link Mailbox} sees overload only if turns are what is slow. With quick turns it is the
 * loop that falls behind: the mailbox runs dry between waves, and every shard on the node waits for
 * each wave to pass. So an object whose arrivals have waited too long in the two queues together,
 * for longer than a burst, is held to an allowance until its crowd has gone. The wait at the gate
 * is left out, because turning requests away would not make a disk or a link any faster.
 */
final class Backlog {
  /** Enough to keep a worker and the loop busy, and a few milliseconds' work for the loop. */
  static final int LEAST_ALLOWANCE = 256;

  /**
   * While the loop keeps up, a queue hurts no other object, and one this long keeps the worker busy
   * through the gaps between arrivals.
   */
  private static final long CROWDED_QUEUE_NANOS = 20_000_000;

  /** A loop that takes longer than this on average to take a turn back is not keeping up. */
  private static final long LOOP_WAIT_NANOS_MAX = 2_000_000;

  /** Waits are averaged over this part of a burst's length, which evens out the waves. */
  private static final int SPANS_PER_BURST = 4;

  private int arrivals;
  private long spanBeganNanos;
  private long spanWaitNanos;
  private long spanLoopWaitNanos;
  private int spanTurns;
  private int lateSpans;
  private boolean crowded;
  private long allowance = LEAST_ALLOWANCE;
  private long refusedAtNanos;

  boolean admits(long nowNanos, Limits limits) {
    crowded &= nowNanos - refusedAtNanos < limits.burstNanos();
    if (crowded && arrivals >= allowance) {
      refusedAtNanos = nowNanos;
      return false;
    }
    return true;
  }

  void entered() {
    arrivals++;
  }

  void left(long mailboxWaitNanos, long loopWaitNanos, long nowNanos, Limits limits) {
    arrivals--;
    long ageNanos = nowNanos - spanBeganNanos;
    long spanNanos = limits.burstNanos() / SPANS_PER_BURST;
    if (spanTurns == 0 || ageNanos >= spanNanos) {
      boolean late = spanWaitNanos > spanTurns * limits.queueDelayNanos();
      lateSpans = late && ageNanos < 2 * spanNanos ? lateSpans + 1 : 0;
      boolean loopKeepsUp = spanLoopWaitNanos <= spanTurns * LOOP_WAIT_NANOS_MAX;
      long fits = spanTurns * CROWDED_QUEUE_NANOS / Math.max(spanNanos, ageNanos);
      allowance = Math.max(LEAST_ALLOWANCE, loopKeepsUp ? fits : allowance / 2);
      spanBeganNanos = nowNanos;
      spanWaitNanos = 0;
      spanLoopWaitNanos = 0;
      spanTurns = 0;
      if (lateSpans >= SPANS_PER_BURST) {
        crowded = true;
        refusedAtNanos = nowNanos;
      }
    }
    spanWaitNanos += mailboxWaitNanos + loopWaitNanos;
    spanLoopWaitNanos += loopWaitNanos;
    spanTurns++;
  }
}
