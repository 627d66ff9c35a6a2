package dev.holdfast.runtime.turn;

/** Tells whether a queue is getting shorter, from its high-water marks of the last second or so. */
final class Tide {
  /** A queue that has not lost this part of its length is standing, whatever its ripples. */
  private static final int LEAST_FALL = 20;

  private long periodBeganNanos;
  private int mark;
  private int lastMark;
  private int markBeforeLast;

  Tide(long nowNanos) {
    periodBeganNanos = nowNanos;
  }

  /** Takes a reading, and returns whether it is well below those of the two periods before. */
  boolean isFalling(int length, long nowNanos, long periodNanos) {
    long ageNanos = nowNanos - periodBeganNanos;
    if (ageNanos >= periodNanos) {
      markBeforeLast = ageNanos < 2 * periodNanos ? lastMark : 0;
      lastMark = mark;
      mark = 0;
      periodBeganNanos = nowNanos;
    }
    mark = Math.max(mark, length);
    int highest = Math.max(lastMark, markBeforeLast);
    return length < highest - highest / LEAST_FALL;
  }
}
