package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.Lane;

/**
 * A7: has a busy lane's new owner take on calls only as they are seen to leave. The last owner may
 * be frozen with most of the service's connections, and a crowd of requests has waited for the
 * takeover. For the object's worker.
 */
final class SlowStart {
  /** An owner that left fewer calls than this keeps too few connections to matter. */
  private static final int INHERITED_MIN = 64;

  private static final int CALLS_ON_TRUST = 64;
  private static final int CALLS_PER_DEPARTURE = 2;

  /** A service that has not answered by then may be down, which must not shut the object. */
  private static final long MILLIS_MAX = 2_000;

  /** By then the first connections have been opened, or one has been denied. */
  private static final long DIAL_MILLIS = 500;

  private final Caller caller;
  private final long beganAtMillis;
  private long trustSpentAtMillis;
  private long made;
  private long answered;
  private boolean isOver;

  SlowStart(Lane lane, Caller caller, long nowMillis) {
    this.caller = caller;
    beganAtMillis = nowMillis;
    isOver = !lane.isInherited() || lane.backlog() < INHERITED_MIN;
    caller.setCountsDepartures(!isOver);
  }

  /** Returns whether it may add no call until another has left. */
  boolean isFull(long nowMillis) {
    if (!isOver && Math.abs(nowMillis - beganAtMillis) >= MILLIS_MAX) {
      isOver = true;
      caller.setCountsDepartures(false);
    }
    return !isOver
        && made >= CALLS_ON_TRUST + CALLS_PER_DEPARTURE * Math.max(answered, caller.departures());
  }

  /** Returns whether it is full, perhaps only because connections are still being opened. */
  boolean awaitsConnections(long nowMillis) {
    return isFull(nowMillis) && Math.abs(nowMillis - trustSpentAtMillis) < DIAL_MILLIS;
  }

  void onMade(long nowMillis) {
    if (++made == CALLS_ON_TRUST) {
      trustSpentAtMillis = nowMillis;
    }
  }

  void onAnswer() {
    answered++;
  }
}
