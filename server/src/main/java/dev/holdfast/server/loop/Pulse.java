package dev.holdfast.server.loop;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Ticks whose pace their takers set: quick while any has work, and slow while all rest. One that
 * gets work in the middle of a long pause cuts it short.
 */
public final class Pulse {
  private final Loop loop;
  private final long quickNanos;
  private final List<Taker> takers = new ArrayList<>();
  private boolean resting;

  /** Tells the timer that counts from those that were cut short. */
  private long beats;

  private record Taker(Runnable tick, LongSupplier pauseNanos) {}

  /**
   * @param quickNanos the shortest pause between ticks
   */
  public Pulse(Loop loop, long quickNanos) {
    this.loop = loop;
    this.quickNanos = quickNanos;
    loop.afterEachBurst(this::quickenIfNeeded);
  }

  /** Runs {@code tick} again and again, with pauses of no more than {@code pauseNanos} allows. */
  public void add(Runnable tick, LongSupplier pauseNanos) {
    loop.execute(() -> {
      takers.add(new Taker(tick, pauseNanos));
      beatAfter(quickNanos);
    });
  }

  private void quickenIfNeeded() {
    if (resting && pauseNanos() == quickNanos) {
      beatAfter(quickNanos);
    }
  }

  private void beatAfter(long nanos) {
    resting = nanos > quickNanos;
    long beat = ++beats;
    loop.after(
        nanos,
        () -> {
          if (beat == beats) {
            takers.forEach(taker -> taker.tick().run());
            beatAfter(pauseNanos());
          }
        });
  }

  private long pauseNanos() {
    long least = Long.MAX_VALUE;
    for (Taker taker : takers) {
      least = Math.min(least, taker.pauseNanos().getAsLong());
    }
    return Math.max(quickNanos, least);
  }
}
