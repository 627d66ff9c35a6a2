package dev.holdfast.server.node;

import dev.holdfast.server.loop.Linger;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** How long the threads that carry one node's requests linger. */
final class Lingers {
  private static final int LARGE_HOST_CORES = 8;

  /**
   * Beyond this many requests a second from its own clients, a large host lingers in proportion to
   * them. Requests in hand are no measure of that: they grow with the linger itself, and with every
   * stall. See journal/what-a-crowd-shares.md.
   */
  private static final double FLOOD_PER_SECOND = 10_000;

  /** That costs each client under two milliseconds, and saves up to a fifth of the CPU. */
  private static final double FLOOD_STRETCH_MAX = 3;

  /**
   * A large host that is short of CPU lingers this long for each request in hand. Six times that is
   * about what a request costs there, so it hardly slows clients who wait for each answer. See
   * journal/a-starved-sale.md.
   */
  private static final long STARVED_NANOS_PER_REQUEST = 4_000;

  private static final long STARVED_NANOS_MAX = Duration.ofMillis(2).toNanos();

  private static final long COUNT_NANOS = Duration.ofMillis(100).toNanos();

  private final int cores;
  private final LongSupplier clock;

  /**
   * A request meets a lingering loop about six times. Where cores are few, wake-ups are dearer than
   * that delay. See journal/an-ordinary-second.md.
   */
  private final long usualNanos;

  private long countingSinceNanos;
  private int requests;
  private volatile long floodNanos;

  Lingers(int cores, LongSupplier clock) {
    this.cores = cores;
    this.clock = clock;
    usualNanos = Duration.ofMillis(1).toNanos() / Math.min(cores, LARGE_HOST_CORES);
    floodNanos = usualNanos;
    countingSinceNanos = clock.getAsLong();
  }

  /** A client's request has reached the loop. Call it there. */
  void onRequest() {
    requests++;
  }

  /**
   * A crowded host of one or two cores lingers for up to 2 ms. With less, wake-ups and packets
   * leave it no CPU for a sale's buyers. See journal/a-write-in-the-fleet.md.
   */
  Linger ofLoop(IntSupplier requestsInHand, BooleanSupplier isShortOfCpu) {
    return new Linger(() -> review(requestsInHand, isShortOfCpu), requestsInHand)
        .stretched(cores <= 2 ? 2 * cores : 1);
  }

  Linger ofHttpThread(IntSupplier requestsInHand) {
    return new Linger(() -> floodNanos, requestsInHand);
  }

  private long review(IntSupplier requestsInHand, BooleanSupplier isShortOfCpu) {
    long elapsedNanos = clock.getAsLong() - countingSinceNanos;
    if (cores >= LARGE_HOST_CORES && elapsedNanos >= COUNT_NANOS) {
      double perSecond = requests * 1e9 / elapsedNanos;
      double stretch = Math.clamp(perSecond / FLOOD_PER_SECOND, 1, FLOOD_STRETCH_MAX);
      long starvedNanos =
          isShortOfCpu.getAsBoolean() ? STARVED_NANOS_PER_REQUEST * requestsInHand.getAsInt() : 0;
      floodNanos =
          Math.max((long) (usualNanos * stretch), Math.min(starvedNanos, STARVED_NANOS_MAX));
      countingSinceNanos += elapsedNanos;
      requests = 0;
    }
    return floodNanos;
  }
}
