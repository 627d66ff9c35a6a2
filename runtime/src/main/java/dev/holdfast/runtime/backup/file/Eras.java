package dev.holdfast.runtime.backup.file;

/**
 * The backup's time orders its entries, so it never goes back. When the cluster's clocks are set,
 * either way, it goes on in the next <em>era</em>, at the date that they now show. A time is its
 * era's number times {@link #MILLIS}, plus the date.
 */
public final class Eras {
  /** Nodes leave the first era only from this format on. */
  public static final int FIRST_FORMAT = 13;

  /** An era has the dates from 1970 until 2109. */
  public static final long MILLIS = 1L << 42;

  /** A later one's times would not fit into the files' names. */
  public static final long LAST = 226;

  /** Clocks that move by no more are drifting, and begin no era. */
  public static final long STEP_MILLIS = 5_000;

  /** Nodes begin an era within so long of the step, once they have heard of it and doubted it. */
  public static final long DELAY_MILLIS_MAX = 30_000;

  private Eras() {}

  /** Returns the era of a time. */
  public static long of(long millis) {
    return millis / MILLIS;
  }

  /** Returns what the clocks showed at a time, in milliseconds since 1970. */
  public static long dateOf(long millis) {
    return millis % MILLIS;
  }

  /** Returns the time that has this date in an era. */
  public static long timeOf(long era, long dateMillis) {
    return era * MILLIS + dateMillis;
  }
}
