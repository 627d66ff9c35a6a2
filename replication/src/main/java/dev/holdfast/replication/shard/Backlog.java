package dev.holdfast.replication.shard;

/**
 * Whether an owner keeps a crowd waiting, be it for turns or at the gate. It times how long all
 * that it has in hand takes to be answered, since a quick shard has hundreds in hand when it is
 * well.
 */
final class Backlog {
  /** Fewer requests in hand are no crowd, however long they wait. */
  static final int CROWD_MIN = 32;

  /** So many need no timing, which a new owner has had no time for. */
  private static final int SURE_CROWD = 2048;

  private static final long LONG_WAIT_NANOS = 100_000_000;

  private final Host host;
  private long timedRequests;
  private long timedAt;
  private long lastWaitNanos;
  private boolean isStanding;

  Backlog(Host host) {
    this.host = host;
    timedAt = host.now();
  }

  void onWake() {
    timedAt = host.now();
  }

  /** {@code taken} counts every request of this ownership. */
  void tick(long taken, int inHand) {
    long waitNanos = host.now() - timedAt;
    if (inHand < CROWD_MIN || taken - inHand >= timedRequests) {
      lastWaitNanos = inHand < CROWD_MIN ? 0 : waitNanos;
      waitNanos = 0;
      timedRequests = taken;
      timedAt = host.now();
    }
    isStanding = inHand >= SURE_CROWD || Math.max(waitNanos, lastWaitNanos) >= LONG_WAIT_NANOS;
  }

  boolean isStanding() {
    return isStanding;
  }
}
