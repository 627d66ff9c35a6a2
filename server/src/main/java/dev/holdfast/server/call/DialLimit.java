package dev.holdfast.server.call;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * Slows a pool's dials once a service has turned one away. A service at its limit on connections
 * refuses a further one, or accepts and closes it, and each of those fails a call. So after a
 * rejection the pool may dial once in the next interval, and four times as often in each one that
 * passes without another, as in TCP's slow start. A service that hangs up on some calls looks the
 * same on a new connection, so while it does that on old ones, closing a new one is no rejection.
 * For the pool's thread only.
 */
final class DialLimit {
  static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private static final int GROWTH = 4;

  /** The limit is lifted when it would allow more than this in an interval. */
  private static final int ALLOWANCE_MAX = 256;

  /** After so many answers with no hanging up between, the service is taken to have stopped it. */
  private static final int ANSWERS_UNTIL_TRUSTED = 64;

  private final Consumer<Runnable> afterInterval;
  private int answersUntilTrusted;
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

  void onAnswer() {
    answersUntilTrusted = Math.max(0, answersUntilTrusted - 1);
  }

  /** The service has hung up on a call, over a connection that it had accepted. */
  void onHungUp() {
    answersUntilTrusted = ANSWERS_UNTIL_TRUSTED;
  }

  /** The service has closed a new connection with no word. */
  void onClosedAtOnce() {
    if (answersUntilTrusted == 0) {
      onRejected();
    }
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
