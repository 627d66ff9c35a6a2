package dev.holdfast.server.turn;

/**
 * Decides whether a hot task's thread spins while it waits for its next run. A thread that sleeps
 * often wakes on another core, and a virtual core that sleeps on another real one. Either can halve
 * its speed. See journal/what-a-crowd-shares.md.
 */
final class Spin {
  /** Longer than the gap between a busy loop's bursts. */
  private static final long NANOS_MAX = 600_000;

  /** A task that takes less of a core keeps up at any speed, and would spin the rest away. */
  private static final double BUSY_SHARE_MIN = 0.2;

  /** A wait that is too long to spin through counts against this many that were not. */
  private static final int COST_OF_A_LONG_WAIT = 2;

  private static final int CREDIT_MAX = 16;

  /** Positive while most waits are short. Otherwise spinning would end in a sleep all the same. */
  private int credit = CREDIT_MAX;

  /** A task that has only just become hot may be at the start of a rush. */
  private boolean busy = true;

  boolean goesOnAfter(long waitedNanos) {
    return dev.holdfast.host.thread.Knobs.nospin == 0 && busy && credit > 0 && waitedNanos < NANOS_MAX;
  }

  void onWaitEnded(long nanos) {
    int earned = nanos < NANOS_MAX ? 1 : -COST_OF_A_LONG_WAIT;
    credit = Math.clamp(credit + earned, -CREDIT_MAX, CREDIT_MAX);
  }

  /** The task has lately taken that share of a core. */
  void onReviewed(double busyShare) {
    busy = busyShare >= BUSY_SHARE_MIN;
  }
}
