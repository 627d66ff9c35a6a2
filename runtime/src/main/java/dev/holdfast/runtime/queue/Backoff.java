package dev.holdfast.runtime.queue;

import java.util.random.RandomGenerator;

/**
 * Times a lane's retries. Their times are stored, so they go by the wall clock. E7: if one lies
 * further ahead than any back-off, a clock has been set back, and all are due at once. So they are
 * for a new owner, whose jar or network may do better than the last one's.
 */
public final class Backoff {
  /** No wait that a service asks for is longer. */
  public static final long WAIT_MILLIS_MAX = 3_600_000;

  /** No back-off is longer, though a service may ask for a longer wait. */
  private static final long LONGEST_MILLIS = 4_000;

  private static final long FIRST_MILLIS = 50;

  private final Lane lane;
  private final RandomGenerator random;

  /** How far the stored times are ahead of the wall clock. */
  private long aheadMillis;

  Backoff(Lane lane, RandomGenerator random, long nowMillis) {
    this.lane = lane;
    this.random = random;
    if (lane.isInherited()) {
      aheadMillis = Math.max(0, lane.get(Lane.Figure.LATEST_RETRY_MILLIS) - nowMillis);
      // Its long waits may have been stored with a lead too, which is lost.
      aheadMillis += aheadMillis > LONGEST_MILLIS ? WAIT_MILLIS_MAX : 0;
    }
  }

  /**
   * Doubles with each failure. Half is left to chance, so that what failed together spreads out.
   */
  public long pauseMillis(int failures) {
    long ceiling = Math.min(LONGEST_MILLIS, FIRST_MILLIS << Math.clamp(failures - 1, 0, 16));
    return random.nextLong(ceiling / 2, ceiling);
  }

  /** Returns the most failures whose pause is no longer than this, and at least one. */
  public static int failuresWithin(long pauseMillis) {
    return Math.max(1, Long.SIZE - Long.numberOfLeadingZeros(pauseMillis / FIRST_MILLIS));
  }

  /** Returns the time to store for a retry. */
  public long dueAfter(int failures, long nowMillis) {
    return noted(dueBy(nowMillis) + pauseMillis(failures));
  }

  /** Within a turn: returns the stored time from which to count a wait of any length. */
  public long beginWait(long nowMillis) {
    return noted(dueBy(nowMillis));
  }

  private long noted(long dueMillis) {
    long latestMillis = Math.max(dueMillis, lane.get(Lane.Figure.LATEST_RETRY_MILLIS));
    lane.set(Lane.Figure.LATEST_RETRY_MILLIS, latestMillis);
    return dueMillis;
  }

  /** Returns the stored time up to which retries are due now. */
  public long dueBy(long nowMillis) {
    long latestMillis = lane.get(Lane.Figure.LATEST_RETRY_MILLIS);
    if (latestMillis > nowMillis + aheadMillis + LONGEST_MILLIS) {
      // No stored time can be trusted, so even long waits come up, to be reckoned anew.
      aheadMillis = latestMillis + WAIT_MILLIS_MAX - nowMillis;
    }
    return nowMillis + aheadMillis;
  }

  /** Returns when to wake a sleeping lane whose stored times may be ahead of the wall clock. */
  static long reviewMillis(Lane lane, long nowMillis) {
    long latestMillis = nowMillis + LONGEST_MILLIS;
    return lane.get(Lane.Figure.LATEST_RETRY_MILLIS) > latestMillis ? latestMillis : Lane.NEVER;
  }

  /** Returns when, by the wall clock, a stored time comes. */
  long toWallMillis(long storedMillis, long nowMillis) {
    return storedMillis == Lane.NEVER ? Lane.NEVER : storedMillis - dueBy(nowMillis) + nowMillis;
  }
}
