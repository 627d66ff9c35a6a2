package dev.holdfast.runtime.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;

/**
 * The latest times for which the node has stood still. A timer's patience is counted in the time
 * for which the node has run. So a stall uses none of it up, and does not begin it again either.
 * For the loop only.
 */
final class Stalls {
  /** A longer gap between ticks means that the node has stood still, or its clock has jumped. */
  private static final long GAP_MILLIS = 300;

  static final long GAP_NANOS = MILLISECONDS.toNanos(GAP_MILLIS);

  /** So much of a stall counts as running, or a node with nothing but stalls would fire nothing. */
  private static final long RUNNING_PART_MILLIS = 50;

  private final ArrayDeque<Stall> latest = new ArrayDeque<>(0);
  private long tickedAtNanos;
  private long tickedAtMillis;
  private long runningNanos;
  private long lostMillis;

  private record Stall(long endRunningNanos, long lostMillis) {}

  Stalls(long nowNanos, long wallMillis) {
    tickedAtNanos = nowNanos;
    tickedAtMillis = wallMillis;
  }

  /** Returns whether the node has stood still since the last tick. */
  boolean tick(long nowNanos, long wallMillis) {
    long gapNanos = nowNanos - tickedAtNanos;
    long gapMillis = Math.max(NANOSECONDS.toMillis(gapNanos), wallMillis - tickedAtMillis);
    tickedAtNanos = nowNanos;
    tickedAtMillis = wallMillis;
    boolean stalled = gapMillis > GAP_MILLIS;
    runningNanos += stalled ? MILLISECONDS.toNanos(RUNNING_PART_MILLIS) : gapNanos;
    if (stalled) {
      latest.add(new Stall(runningNanos, gapMillis));
      lostMillis += gapMillis;
    }
    while (!latest.isEmpty()
        && runningNanos - latest.element().endRunningNanos >= Doubts.PATIENCE_NANOS) {
      lostMillis -= latest.remove().lostMillis;
    }
    return stalled;
  }

  /** Returns the time, as of the last tick, on a clock that stands still with the node. */
  long runningNanos() {
    return runningNanos;
  }

  /** Returns how late a timer must be to have had all its patience while the node ran. */
  long patienceMillis() {
    return Doubts.PATIENCE_MILLIS + lostMillis;
  }
}
