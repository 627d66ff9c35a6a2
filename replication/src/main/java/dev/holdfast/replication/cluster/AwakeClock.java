package dev.holdfast.replication.cluster;

import java.util.function.LongSupplier;

/**
 * Time as this node has lived it: a pause counts for no more than one step. Otherwise a node that
 * woke from one would find all its peers silent, and blame them.
 */
public final class AwakeClock implements LongSupplier {
  private final LongSupplier nanoClock;
  private final long stepNanosMax;
  private long lastReading;
  private long now;

  public AwakeClock(LongSupplier nanoClock, long stepNanosMax) {
    this.nanoClock = nanoClock;
    this.stepNanosMax = stepNanosMax;
    this.lastReading = nanoClock.getAsLong();
  }

  /** Returns how long it has really been since the last tick. */
  public long tick() {
    long elapsed = nanoClock.getAsLong() - lastReading;
    now += Math.min(elapsed, stepNanosMax);
    lastReading += elapsed;
    return elapsed;
  }

  /** Nanoseconds since the start, as of the last tick. */
  @Override
  public long getAsLong() {
    return now;
  }
}
