package dev.holdfast.server.node;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The wall clock without its steps back, which would make forgotten keys look new. A later step
 * forward first makes up for those. For one thread only.
 */
final class ForwardClock {
  private static final long STEP_MILLIS_MIN = 1_000;

  private final LongSupplier wallMillis;
  private final LongSupplier nanos;
  private long wallLeadMillis;
  private long aheadMillis;

  ForwardClock(LongSupplier wallMillis, LongSupplier nanos) {
    this.wallMillis = wallMillis;
    this.nanos = nanos;
    wallLeadMillis = leadOf(wallMillis.getAsLong());
  }

  long millis() {
    long nowMillis = wallMillis.getAsLong();
    long stepMillis = leadOf(nowMillis) - wallLeadMillis;
    wallLeadMillis += stepMillis;
    if (Math.abs(stepMillis) >= STEP_MILLIS_MIN) {
      aheadMillis = Math.max(0, aheadMillis - stepMillis);
    }
    return nowMillis + aheadMillis;
  }

  /** Returns how far its last reading was ahead of the wall clock. */
  long aheadMillis() {
    return aheadMillis;
  }

  /** Follows the wall clock back by up to so much after all, and returns by how much. */
  long goBack(long millisMax) {
    long millis = Math.clamp(millisMax, 0, aheadMillis);
    aheadMillis -= millis;
    return millis;
  }

  private long leadOf(long nowMillis) {
    return nowMillis - TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong());
  }
}
