package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.Outbox;

/**
 * A7: whether a lane could send one more call in time. While it could not, its object's writes
 * wait, and they are refused once no room has come for a while. For the object's worker.
 */
final class CallRoom {
  /** Reads wait behind the writes, so those do not wait for long. */
  private static final long WAIT_MILLIS_MAX = 500;

  /** A service that has been silent for longer may be down, which must not shut the object. */
  private static final long SILENCE_MILLIS_MAX = 1_000;

  /** An owner that left fewer calls than this kept too few connections to matter. */
  private static final int CALLS_ON_TRUST = 64;

  private static final int CALLS_PER_DEPARTURE = 2;

  private final Caller caller;
  private final Outbox<PendingCall> outbox;
  private final long beganAtMillis;
  private boolean isStarting;
  private long made;
  private long answered;
  private long answeredAtMillis;
  private long fullSinceMillis = Lane.NEVER;

  CallRoom(Lane lane, Caller caller, Outbox<PendingCall> outbox, long nowMillis) {
    this.caller = caller;
    this.outbox = outbox;
    beganAtMillis = nowMillis;
    isStarting = lane.isInherited() && lane.backlog() >= CALLS_ON_TRUST;
    caller.setCountsDepartures(isStarting);
  }

  boolean holdsBackWrites(long nowMillis) {
    boolean isFull = isSpent(nowMillis) || outrunsDepartures(nowMillis);
    fullSinceMillis = isFull ? Math.min(fullSinceMillis, nowMillis) : Lane.NEVER;
    return isFull && nowMillis - fullSinceMillis < WAIT_MILLIS_MAX;
  }

  /**
   * For a write that is held back no longer. Connections that neither open nor are denied are a
   * service that is down.
   */
  boolean refusesWrites(long nowMillis, boolean hasFewConnections) {
    return isSpent(nowMillis) || (hasFewConnections && outrunsDepartures(nowMillis));
  }

  void onMade() {
    made++;
    caller.onMade();
  }

  void onAnswer(long nowMillis) {
    answered++;
    answeredAtMillis = nowMillis;
  }

  boolean isAnswered(long nowMillis) {
    return Math.abs(nowMillis - answeredAtMillis) < SILENCE_MILLIS_MAX;
  }

  /** A timed call that found no memory would join the backlog, where newer ones pass it. */
  private boolean isSpent(long nowMillis) {
    return caller.isBehind()
        || (Pacing.isTimed(caller) && isAnswered(nowMillis) && outbox.awaitsRoomForNew());
  }

  /**
   * A new owner knows no pace yet, so it takes on calls only as they are seen to leave. The last
   * may be frozen with most of the service's connections, and a crowd has waited for the takeover.
   */
  private boolean outrunsDepartures(long nowMillis) {
    if (isStarting && Math.abs(nowMillis - beganAtMillis) >= 2 * SILENCE_MILLIS_MAX) {
      isStarting = false;
      caller.setCountsDepartures(false);
    }
    return isStarting
        && made >= CALLS_ON_TRUST + CALLS_PER_DEPARTURE * Math.max(answered, caller.departures());
  }
}
