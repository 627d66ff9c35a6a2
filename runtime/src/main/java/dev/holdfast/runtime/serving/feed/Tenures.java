package dev.holdfast.runtime.serving.feed;

import java.util.function.IntSupplier;

/**
 * Numbers the stretches in which one build has served a shard. Each new owner begins one, and so
 * does each deploy or change of a secret. The numbers only rise. Any thread may use it.
 */
public final class Tenures {
  /** An earlier release counts by epochs, and could not count beyond a stored number of these. */
  private static final int FIRST_FORMAT = 12;

  private static final int SWITCH_BITS = 20;

  private final long epoch;
  private final IntSupplier format;
  private long lastBuild;
  private long switches = -1;

  /** Begins with the first of an ownership. */
  public Tenures(long epoch, IntSupplier format) {
    this.epoch = epoch;
    this.format = format;
  }

  /** Returns the present one's number, for an instance that a build is about to make. */
  public synchronized long of(long build) {
    if (switches < 0 || build != lastBuild) {
      lastBuild = build;
      switches++;
    }
    return format.getAsInt() < FIRST_FORMAT ? epoch : (epoch << SWITCH_BITS) + switches;
  }
}
