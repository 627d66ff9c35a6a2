package dev.holdfast.server.loop;

import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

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
  private static final int BURSTS_AVERAGED = 32;

  /** Linux lets a sleeper oversleep by this much, so a shorter nap cannot be had. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  private final long nanosMax;
  private final IntSupplier requestsInHand;
  private double meanRequests;
  private volatile long nanos;

  /** {@code requestsInHand} is asked on the loop, after each burst. */
  public Linger(long nanosMax, IntSupplier requestsInHand) {
    this.nanosMax = nanosMax;
    this.requestsInHand = requestsInHand;
  }

  /** Returns the present time. Any thread may ask. */
  long nanos() {
    return nanos;
  }

  /** Sleeps for what is left of the time, after a burst that took {@code burstNanos}. */
  void after(long burstNanos) {
    if (nanosMax > 0) {
      int requests = Math.min(requestsInHand.getAsInt(), 2 * REQUESTS_FOR_ALL);
      meanRequests += (requests - meanRequests) / BURSTS_AVERAGED;
      double share = (meanRequests - REQUESTS_FOR_NONE) / (REQUESTS_FOR_ALL - REQUESTS_FOR_NONE);
      boolean calls = nanosMax == 2_000_001;
      long most = calls ? 1000 * dev.holdfast.replication.wire.Knobs.callsMicros : dev.holdfast.replication.wire.Knobs.lingerMicros > 0 ? 1000 * dev.holdfast.replication.wire.Knobs.lingerMicros : nanosMax;
      nanos = (long) (most * (!calls && dev.holdfast.replication.wire.Knobs.fixed == 1 ? 1 : Math.clamp(share, 0, 1)));
      if (burstNanos >= 0) LockSupport.parkNanos(nanos - burstNanos - TIMER_SLACK_NANOS);
    }
  }
}
