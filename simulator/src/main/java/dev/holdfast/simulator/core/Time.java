package dev.holdfast.simulator.core;

import java.util.Locale;

/** Simulated time is a {@code long} of nanoseconds. */
public final class Time {
  private Time() {}

  public static long micros(long count) {
    return count * 1_000;
  }

  public static long millis(long count) {
    return count * 1_000_000;
  }

  public static long seconds(long count) {
    return count * 1_000_000_000;
  }

  public static String describe(long nanos) {
    return String.format(Locale.ROOT, "%.6f s", nanos / 1e9);
  }
}
