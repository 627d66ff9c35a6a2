package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.port.Clock;

/**
 * A6: keeps to a destination's rate as attempts are written. They began at that rate, but gather
 * while they wait for connections. Any thread may use it.
 */
final class WireRate {
  /** More than they may begin with, so that ordinary jitter holds none back. */
  private static final double BURST_SECONDS = 0.1;

  private final Clock clock;
  private final Permits permits;

  WireRate(double perSecond, Clock clock) {
    this.clock = clock;
    permits = new Permits(perSecond, BURST_SECONDS, clock.nanos());
  }

  synchronized boolean tryTake() {
    permits.refill(clock.nanos());
    if (permits.isEmpty()) {
      return false;
    }
    permits.take();
    return true;
  }
}
