package dev.holdfast.runtime.forward;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the attempts that a node has with each shard just after it has stood still. Seconds' worth
 * of clients have piled up there, and many have gone. Sent at once, they would all be ahead of the
 * other nodes' clients.
 */
final class SlowStart {
  /** A few milliseconds of an owner's time, and yet enough to use all that it can spare. */
  static final int ATTEMPTS_MAX = 128;

  /** Far longer than a resting node goes without a tick. */
  private static final long STANDSTILL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LENGTH_NANOS = TimeUnit.SECONDS.toNanos(3);

  private boolean hasTicked;
  private long tickedAtNanos;
  private long endNanos;

  void tick(long nowNanos) {
    if (!hasTicked) {
      endNanos = nowNanos;
    } else if (hasStoodStill(nowNanos)) {
      endNanos = nowNanos + LENGTH_NANOS;
    }
    hasTicked = true;
    tickedAtNanos = nowNanos;
  }

  boolean allows(int attemptsUnderWay, long nowNanos) {
    // A waking loop may read its sockets before it ticks.
    return attemptsUnderWay < ATTEMPTS_MAX
        || !hasTicked
        || (nowNanos - endNanos >= 0 && !hasStoodStill(nowNanos));
  }

  private boolean hasStoodStill(long nowNanos) {
    return nowNanos - tickedAtNanos >= STANDSTILL_NANOS;
  }
}
