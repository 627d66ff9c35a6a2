package dev.holdfast.server.loop;

import dev.holdfast.replication.wire.Knobs;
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
  private long dueAtNanos;

  /** How many have been set. Only the latest counts: the others were cut short. */
  private long timers;

  private record Taker(Runnable tick, LongSupplier pauseNanos) {}

  /**
   * @param quickNanos the shortest pause between ticks
   */
  public Pulse(Loop loop, long quickNanos) {
    this.loop = loop;
    this.quickNanos = quickNanos;
    loop.afterEachBurst(this::afterBurst);
  }

  /** Runs {@code tick} again and again, with pauses of no more than {@code pauseNanos} allows. */
  public void add(Runnable tick, LongSupplier pauseNanos) {
    loop.execute(() -> {
      takers.add(new Taker(tick, pauseNanos));
      tickAfter(quickNanos);
    });
  }

  /**
   * A timer's task joins the end of the loop's queue, and heartbeats must not wait for all that.
   */
  private void afterBurst() {
    if (timers > 0 && System.nanoTime() - dueAtNanos >= quickNanos) {
      tick();
    } else if (resting && pauseNanos() == quickNanos) {
      tickAfter(quickNanos);
    }
  }

  private void tickAfter(long nanos) {
    resting = nanos > quickNanos;
    if (!resting && Knobs.waveTicks > 0) {
      nanos = quickNanos + 1_000_000 - (Cadence.nanos() + 1_000_000) % quickNanos;
    }
    dueAtNanos = System.nanoTime() + nanos;
    long timer = ++timers;
    loop.after(
        nanos,
        () -> {
          if (timer == timers) {
            tick();
          }
        });
  }

  private void tick() {
    takers.forEach(taker -> taker.tick().run());
    tickAfter(pauseNanos());
  }

  private long pauseNanos() {
    long least = Long.MAX_VALUE;
    for (Taker taker : takers) {
      least = Math.min(least, taker.pauseNanos().getAsLong());
    }
    return Math.max(quickNanos, least);
  }
}
