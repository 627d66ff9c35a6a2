package dev.holdfast.runtime.outbox;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** How long to wait before trying an outbox's row again. */
public final class Backoff {
  private static final long FIRST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(4);

  private Backoff() {}

  /**
   * Doubles with each failure. Half is left to chance, so that what failed together spreads out.
   */
  public static long nanos(int failures, RandomGenerator random) {
    long ceiling = Math.min(LONGEST_NANOS, FIRST_NANOS << Math.clamp(failures - 1, 0, 16));
    return random.nextLong(ceiling / 2, ceiling);
  }
}
