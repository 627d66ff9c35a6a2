package dev.holdfast.replication.cluster;

import java.util.function.LongSupplier;

/**
 * The share of its cores that this node can have, where 1 is all of them. A bad second counts
 * against it at once, and a good one only slowly, so a host that is starved on and off ranks below
 * one that is merely slow.
 */
public final class Supply {
  /** The mean reaches back about so many first terms of probation. */
  private static final int MEAN_TERMS = 2;

  /** After this part of a first term, a reading has nothing of the work that has left. */
  private static final int SETTLING_PART = 5;

  private static final double AS_LOW = 1.2;

  private final LongSupplier clock;
  private final long firstTermNanos;
  private double present = 1;
  private double meanAtChange = 1;
  private long changedAt;
  private double shareAtRetreat = 1;
  private long retreatedAt;

  public Supply(LongSupplier clock, long firstTermNanos) {
    this.clock = clock;
    this.firstTermNanos = firstTermNanos;
  }

  public void set(double share) {
    meanAtChange = mean();
    changedAt = clock.getAsLong();
    present = share;
    long sinceRetreat = changedAt - retreatedAt;
    if (sinceRetreat >= firstTermNanos / SETTLING_PART && share <= shareAtRetreat * AS_LOW) {
      shareAtRetreat = 1; // Its loss shows without the shard, so its recovery will show too.
    }
  }

  /**
   * This node gives a busy shard away, because it gets only that share. Some hosts withhold nothing
   * from a follower, so it offers no more for a long while, or the shard would go round.
   */
  public void onRetreat(double share) {
    shareAtRetreat = share;
    retreatedAt = clock.getAsLong();
  }

  public double present() {
    return present;
  }

  public double mean() {
    double terms = (double) (clock.getAsLong() - changedAt) / firstTermNanos;
    return present + (meanAtChange - present) * StrictMath.exp(-terms / MEAN_TERMS);
  }

  /** What a shard that came here could count on. */
  public double dependable() {
    double share = Math.min(present, mean());
    boolean isRecent = clock.getAsLong() - retreatedAt < Probation.TERMS_MAX * firstTermNanos;
    return isRecent ? Math.min(share, shareAtRetreat) : share;
  }
}
