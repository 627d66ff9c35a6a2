package dev.holdfast.server.loop;

import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The least time from the start of one burst of a {@link Loop} to the start of the next. A wake-up
 * costs two threads more than most work does, and what gathers meanwhile shares one packet and one
 * sync all the way on. But a lone request has nobody to share with, so the time grows from nothing
 * with the number of requests in hand.
 */
public final class Linger {
  public static final Linger NONE = new Linger(0, () -> 0);

  /** One client and the message that its request caused are no crowd. */
  private static final int REQUESTS_FOR_NONE = 2;

  private static final int REQUESTS_FOR_ALL = 8;

  /**
   * So many more requests stretch the time by its own length. Only a host that is full has them.
   */
  private static final int REQUESTS_PER_STRETCH = 32;

  private static final int BURSTS_AVERAGED = 32;

  /** Linux lets a sleeper oversleep by this much, so a shorter nap cannot be had. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  private final LongSupplier longestNanos;
  private final IntSupplier requestsInHand;
  private final int stretch;
  private double meanRequests;
  private volatile long nanos;

  /** {@code requestsInHand} is asked on the loop, after each burst. */
  public Linger(long nanosMax, IntSupplier requestsInHand) {
    this(() -> nanosMax, requestsInHand);
  }

  /** For a time whose most changes, and is asked on the loop too. */
  public Linger(LongSupplier longestNanos, IntSupplier requestsInHand) {
    this(longestNanos, requestsInHand, 1);
  }

  private Linger(LongSupplier longestNanos, IntSupplier requestsInHand, int stretch) {
    this.stretch = stretch;
    this.longestNanos = longestNanos;
    this.requestsInHand = requestsInHand;
  }

  /** Returns one that goes on growing with a larger crowd, to so many times as long. */
  public Linger stretched(int times) {
    return new Linger(longestNanos, requestsInHand, times);
  }

  /** Returns the present time. Any thread may ask. */
  public long nanos() {
    return nanos;
  }

  /** Sleeps for what is left of the time, after a burst that took {@code burstNanos}. */
  public void after(long burstNanos) {
    long nanosMax = longestNanos.getAsLong();
    if (nanosMax > 0) {
      int requests =
          Math.min(
              requestsInHand.getAsInt(),
              2 * REQUESTS_FOR_ALL + (stretch - 1) * REQUESTS_PER_STRETCH);
      meanRequests += (requests - meanRequests) / BURSTS_AVERAGED;
      double share = (meanRequests - REQUESTS_FOR_NONE) / (REQUESTS_FOR_ALL - REQUESTS_FOR_NONE);
      double beyond = (meanRequests - REQUESTS_FOR_ALL) / REQUESTS_PER_STRETCH;
      nanos = (long) (nanosMax * (Math.clamp(share, 0, 1) + Math.clamp(beyond, 0, stretch - 1)));
      LockSupport.parkNanos(nanos - burstNanos - TIMER_SLACK_NANOS);
    }
  }
}
