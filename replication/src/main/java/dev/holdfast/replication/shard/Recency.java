package dev.holdfast.replication.shard;

/**
 * How lately a member is known to have held all that it was owed. It times one position at a time,
 * so it may take a member for twice as late as it is, but never for less.
 */
final class Recency {
  private long timedPosition;
  private long timedAt;

  /** The member holds all that it was owed at this time. */
  private long wholeAsOf = Long.MIN_VALUE;

  Recency(long owed, long now) {
    timedPosition = owed;
    timedAt = now;
  }

  void observe(long held, long owed, long now) {
    if (held >= timedPosition) {
      wholeAsOf = held >= owed ? now : timedAt;
      timedPosition = owed;
      timedAt = now;
    }
  }

  boolean holdsAllFromBefore(long time) {
    return wholeAsOf >= time;
  }
}
