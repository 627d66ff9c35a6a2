package dev.holdfast.server.loop;

/**
 * Tells a thread when to stop being woken for each piece of work, and to nap for a beat instead. A
 * wake-up costs the two threads more than most work does, and what gathers during a nap shares one
 * packet and one sync all the way on. But a nap is pure delay unless work comes several times a
 * beat, so only then is the pace <em>brisk</em>.
 *
 * <p>One thread at a time reports to it, and any may ask.
 */
public final class Pace implements Pacing {
  private static final int HEAT_MAX = 32;

  /** Makes random arrivals brisk from about three in two beats. */
  private static final int COOLING = 4;

  private final long beatNanos;
  private long beganAtNanos;
  private int heat;
  private volatile boolean brisk;

  /** With a beat of 0, the pace is never brisk. */
  public Pace(long beatNanos) {
    this.beatNanos = beatNanos;
  }

  @Override
  public long beatNanos() {
    return beatNanos;
  }

  @Override
  public boolean isBrisk() {
    return brisk;
  }

  /** Work has begun after a wait. Work that each nap finds waiting keeps the pace as it is. */
  @Override
  public void began(long nowNanos) {
    long gap = nowNanos - beganAtNanos;
    beganAtNanos = nowNanos;
    if (gap < beatNanos / 2) {
      warm(1);
    } else if (gap > beatNanos + beatNanos * 3 / 4) {
      warm(-COOLING);
    }
  }

  /** More work was found waiting. Without this, a thread too busy to wait would look idle. */
  @Override
  public void wentOn() {
    warm(1);
  }

  /** What is left of the beat in which work last began. It may be negative. */
  public long remainingNanos(long nowNanos) {
    return beganAtNanos + beatNanos - nowNanos;
  }

  private void warm(int change) {
    heat = Math.clamp(heat + change, 0, HEAT_MAX);
    if (brisk != (heat > HEAT_MAX / 2 && beatNanos > 0)) {
      brisk = !brisk;
    }
  }
}
