package dev.holdfast.faults;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.BooleanSupplier;

/** The one clock that all observers share, which is what lets their sightings be ordered. */
public final class Time {
  public static final long SECOND = 1_000_000;

  @SuppressWarnings("TimeInStaticInitializer") // Reading the wall clock only once is the point.
  private static final long ORIGIN =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

  private static final Duration POLL = Duration.ofMillis(50);

  private Time() {}

  /** Returns microseconds since 1970, by a clock that is never set. */
  public static long now() {
    return ORIGIN + System.nanoTime() / 1000;
  }

  public static long after(Duration wait) {
    return now() + wait.toNanos() / 1000;
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  /** Returns whether the condition came true within the limit. */
  public static boolean await(Duration limit, BooleanSupplier condition) {
    long deadline = after(limit);
    while (!condition.getAsBoolean()) {
      if (now() > deadline) {
        return false;
      }
      sleep(POLL);
    }
    return true;
  }
}
