package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.Outbox;

/**
 * A7: whether a lane could send one more call in time. While it could not, its object's writes wait
 * for a moment, or through a new {@link Shortage}, and those that would make one are then refused.
 * For the object's worker.
 */
final class CallRoom {
  /** Less than the queue at which credits end. Reads would otherwise wait in line with a crowd. */
  private static final long WAIT_MILLIS_MAX = 150;

  /** Calls that have longer than this can wait on disk, as those with no time-out do. */
  static final long NEAR_MILLIS_MAX = 120_000;

  /** A longer time-out is likely to outlast an owner's pause, or an outage that looks the same. */
  private static final long SHORT_MILLIS_MAX = 30_000;

  private static final long SILENCE_MILLIS = Pace.SILENCE_NANOS / 1_000_000;

  /** An owner that left fewer calls than this kept too few connections to matter. */
  private static final int CALLS_ON_TRUST = 64;

  private static final int CALLS_PER_DEPARTURE = 2;

  private final Lane lane;
  private final Caller caller;
  private final Outbox<PendingCall> outbox;
  private final Shortage shortage;
  private final long beganAtMillis;
  private boolean isStarting;

  /** Also at first, so that its node knows the route before room is short. */
  private boolean needsRoute = true;

  private long made;
  private long answered;
  private long answeredAtMillis;
  private long fullSinceMillis = Lane.NEVER;

  CallRoom(Lane lane, Caller caller, Outbox<PendingCall> outbox, long nowMillis) {
    this.lane = lane;
    this.caller = caller;
    this.outbox = outbox;
    shortage = new Shortage(caller.nanos());
    beganAtMillis = nowMillis;
    isStarting = lane.isInherited() && lane.backlog() >= CALLS_ON_TRUST;
    caller.setCountsDepartures(isStarting);
  }

  boolean holdsBackWrites(long nowMillis, long nowNanos, long waitedMillis) {
    boolean outruns = outrunsDepartures(nowMillis);
    boolean isSpent = isSpent(nowMillis);
    if (isSpent) {
      shortage.onNoRoom(nowNanos);
    }
    boolean lacksRoom = isSpent || !caller.hasRoom();
    fullSinceMillis = outruns || lacksRoom ? Math.min(fullSinceMillis, nowMillis) : Lane.NEVER;
    if (lacksRoom && (isSpent ? shortage.isNew(nowNanos) : caller.debt().isNewlyFull(nowNanos))) {
      return true;
    }
    return nowMillis - SILENCE_MILLIS / 2 < fullSinceMillis
        && (outruns || (lacksRoom && waitedMillis < WAIT_MILLIS_MAX));
  }

  /**
   * For a write that is held back no longer. Connections that neither open nor are denied are a
   * service that is down.
   */
  boolean isOut(long nowMillis, long nowNanos) {
    // Another thread may have taken the room since this write was let through.
    boolean isFull = !caller.hasRoom() && !caller.debt().isNewlyFull(nowNanos);
    boolean isOut =
        isFull
            || isSpent(nowMillis)
            || (outrunsDepartures(nowMillis)
                && (caller.debt().slots().hasFewConnections() || isShutOut()));
    needsRoute |= isOut;
    return isOut;
  }

  void onMade() {
    made++;
  }

  /** A route is looked up only now and then. One that gives something back is always served. */
  void onCallsMade(ObjectQueues turn, boolean areTimed) {
    if (needsRoute || caller.debt().isFull(turn.nanos())) {
      needsRoute = false;
      String route = turn.handler();
      if (areTimed || !route.startsWith("DELETE ")) {
        caller.debt().routes().add(route);
      }
    }
  }

  void onAnswer(long nowMillis) {
    answered++;
    answeredAtMillis = nowMillis;
  }

  boolean isAnswered(long nowMillis) {
    return Math.abs(nowMillis - answeredAtMillis) < SILENCE_MILLIS;
  }

  /** A timed call that found no memory would join the backlog, where newer ones pass it. */
  private boolean isSpent(long nowMillis) {
    long timeOutMillis = caller.timeOutMillis();
    return timeOutMillis <= NEAR_MILLIS_MAX
        && (lane.backlog() >= caller.debt().openMax(timeOutMillis)
            || (isAnswered(nowMillis) && outbox.awaitsRoomForNew()));
  }

  /** Only an open call finds out whether there is a connection again. */
  private boolean isShutOut() {
    return answered == 0
        && caller.timeOutMillis() <= SHORT_MILLIS_MAX
        && !lane.isEmpty()
        && caller.debt().slots().isShutOut();
  }

  /**
   * A new owner knows no pace yet, so it takes on calls only as they are seen to leave. The last
   * may be frozen with most of the service's connections, and a crowd has waited for the takeover.
   * If it has left none, that lasts until it wakes, for calls with short time-outs.
   */
  private boolean outrunsDepartures(long nowMillis) {
    if (isStarting && isShutOut()) {
      return made >= 1;
    } else if (isStarting && Math.abs(nowMillis - beganAtMillis) >= 2 * SILENCE_MILLIS) {
      isStarting = false;
      caller.setCountsDepartures(false);
    }
    return isStarting
        && made >= 1 + CALLS_PER_DEPARTURE * answered;
  }
}
