package dev.holdfast.server.node;

import dev.holdfast.server.loop.Linger;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** How long the threads that carry requests linger, on a host with so many cores. */
record Lingers(int cores) {
  private static final int LARGE_HOST_CORES = 8;

  /**
   * A crowd makes a large host linger for up to 0.375 ms. That costs each buyer about a
   * millisecond, and saves up to a quarter of the CPU. See journal/what-a-crowd-shares.md.
   */
  private static final int LARGE_HOST_STRETCH = 3;

  /**
   * A crowded host of one or two cores lingers for up to 2 ms. With less, wake-ups and packets
   * leave it no CPU for a sale's buyers. See journal/a-write-in-the-fleet.md.
   */
  Linger ofLoop(IntSupplier requestsInHand) {
    int stretch = isLarge() ? LARGE_HOST_STRETCH : cores <= 2 ? 2 * cores : 1;
    return new Linger(usualNanos(), requestsInHand).stretched(stretch);
  }

  /** Each of a large host's HTTP threads sees only a part of the crowd, so they follow the loop. */
  Linger ofHttpThread(LongSupplier loopsNanos, IntSupplier requestsInHand) {
    return new Linger(
        () -> Math.max(usualNanos(), isLarge() ? loopsNanos.getAsLong() : 0), requestsInHand);
  }

  /**
   * A request meets a lingering loop about six times. Where cores are few, wake-ups are dearer than
   * that delay. See journal/an-ordinary-second.md.
   */
  private long usualNanos() {
    return Duration.ofMillis(1).toNanos() / Math.min(cores, LARGE_HOST_CORES);
  }

  private boolean isLarge() {
    return cores >= LARGE_HOST_CORES;
  }
}
