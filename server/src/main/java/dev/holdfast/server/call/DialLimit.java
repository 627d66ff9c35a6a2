package dev.holdfast.server.call;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * Slows a pool's dials once a service has turned one away. A service at its limit on connections
 * refuses a further one, or accepts and closes it. So after a rejection the pool may dial once in
 * the next interval, and four times as often in each one that passes without another, as in TCP's
 * slow start. For the pool's thread only.
 */
final class DialLimit {
  static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private static final int GROWTH = 4;

  /** The limit is lifted when it would allow more than this in an interval. */
  private static final int ALLOWANCE_MAX = 256;

  private final Consumer<Runnable> afterInterval;
  private boolean limited;
  private int dialsLeft;
  private int nextAllowance;

  /** {@code afterInterval} runs a task once an interval has passed. */
  DialLimit(Consumer<Runnable> afterInterval) {
    this.afterInterval = afterInterval;
  }

  /** Counts a dial, if one is allowed now. */
  boolean tryDial() {
    if (limited && dialsLeft == 0) {
      return false;
    }
    dialsLeft -= limited ? 1 : 0;
    return true;
  }

  boolean isLimited() {
    return limited;
  }

  void onRejected() {
    dialsLeft = 0;
    nextAllowance = 1;
    if (!limited) {
      limited = true;
      afterInterval.accept(this::beginInterval);
    }
  }

  private void beginInterval() {
    limited = nextAllowance <= ALLOWANCE_MAX;
    if (limited) {
      dialsLeft = nextAllowance;
      nextAllowance *= GROWTH;
      afterInterval.accept(this::beginInterval);
    }
  }
}
