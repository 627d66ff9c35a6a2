package dev.holdfast.runtime.work.message;

/** Tells whether messages have lately come more often than some rate. For the loop only. */
final class Pace {
  private final long intervalNanos;
  private final long burstNanos;

  /** When all that have come would have, at that rate. */
  private long quietAtNanos;

  /** The rate is one in {@code intervalNanos}, and up to {@code burst} may come ahead of it. */
  Pace(long intervalNanos, int burst, long nowNanos) {
    this.intervalNanos = intervalNanos;
    burstNanos = burst * intervalNanos;
    quietAtNanos = nowNanos;
  }

  boolean isBusy(long nowNanos) {
    return quietAtNanos - nowNanos > burstNanos;
  }

  void add(int messages, long nowNanos) {
    long aheadNanos = Math.max(0, quietAtNanos - nowNanos) + messages * intervalNanos;
    quietAtNanos = nowNanos + Math.min(aheadNanos, 2 * burstNanos);
  }
}
