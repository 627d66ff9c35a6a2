package dev.holdfast.runtime.serving.socket;

/**
 * S3: for how long a session has sent nothing, in the seconds that owners have counted. Part of it
 * is stored, so that a new owner goes on from there. The loop writes it, and the worker may read.
 */
final class Silence {
  /**
   * This much ends a session. Its node may be away for ten seconds, its last heartbeat may be two
   * older, and the first second may be counted at once.
   */
  static final int SECONDS_MAX = 13;

  /** Less can lie between two heartbeats, and an idle session must cost no write. */
  private static final int STORED_SECONDS_MIN = 4;

  /** Every owner gives a node this long to find it. */
  private static final int SECONDS_TO_FIND = 2;

  private final int inheritedSeconds;

  /** Negative until this owner has heard from the session. */
  private volatile long brokenAtSecond = -1;

  private volatile long finalFromSecond = Long.MAX_VALUE;

  Silence(int inheritedSeconds) {
    this.inheritedSeconds = inheritedSeconds;
  }

  void breakAt(long second) {
    brokenAtSecond = second;
    finalFromSecond = Long.MAX_VALUE;
  }

  /** The session is taken for dead, whatever has been counted. */
  void makeFinalAt(long second) {
    finalFromSecond = second;
  }

  /** Returns the part that the present owner has counted. */
  long ownSecondsAt(long second) {
    return second - Math.max(brokenAtSecond, 0);
  }

  boolean isTooLongAt(long second) {
    return second >= finalFromSecond || secondsAt(second) >= SECONDS_MAX;
  }

  /** Returns what the next owner should inherit. */
  int toStoreAt(long second) {
    int least = brokenAtSecond < 0 ? SECONDS_TO_FIND : STORED_SECONDS_MIN;
    long seconds = secondsAt(second);
    return seconds < least ? 0 : Math.clamp(seconds, 0, SECONDS_MAX - SECONDS_TO_FIND);
  }

  private long secondsAt(long second) {
    long brokenAt = brokenAtSecond;
    return brokenAt < 0 ? inheritedSeconds + second : second - brokenAt;
  }
}
