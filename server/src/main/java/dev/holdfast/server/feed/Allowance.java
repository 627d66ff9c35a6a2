package dev.holdfast.server.feed;

/** A share of a thread's time. What is overspent is paid back before any more is allowed. */
final class Allowance {
  private static final int ONE_PART_IN = 5;
  private static final long SAVED_NANOS_MAX = 2_000_000;

  /** A thread that was kept off its core has not really spent all that time. */
  private static final long OWED_NANOS_MAX = 40_000_000;

  /** Most of a large message is written after the call that sends it, unseen by the clock. */
  private static final int BYTES_PER_NANO = 2;

  private long nanos = SAVED_NANOS_MAX;

  void earn(long elapsedNanos) {
    nanos = Math.min(nanos + elapsedNanos / ONE_PART_IN, SAVED_NANOS_MAX);
  }

  void spend(long elapsedNanos, int bytes) {
    nanos = Math.max(nanos - Math.max(elapsedNanos, bytes / BYTES_PER_NANO), -OWED_NANOS_MAX);
  }

  boolean isSpent() {
    return nanos <= 0;
  }
}
