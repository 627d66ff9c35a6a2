package dev.holdfast.server.http;

import java.util.concurrent.TimeUnit;

/**
 * The time by which keys are dated and judged: the wall clock, corrected by those of the node's
 * peers. Like the wall clock, it is the whole process's.
 */
public final class KeyClock {
  /** Until the next correction, it follows the wall clock back by no more than this. */
  private static final long SETBACK_MILLIS_MAX = 5_000;

  private static volatile long correctionMillis;

  /** Its least lead over the monotonic clock. */
  private static volatile long leadMillisMin = Long.MIN_VALUE / 2;

  private KeyClock() {}

  public static void correctBy(long millis) {
    correctionMillis = millis;
    leadMillisMin = System.currentTimeMillis() + millis - steadyMillis() - SETBACK_MILLIS_MAX;
  }

  public static long at(long wallMillis) {
    return Math.max(wallMillis + correctionMillis, steadyMillis() + leadMillisMin);
  }

  private static long steadyMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
