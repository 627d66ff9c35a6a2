package dev.holdfast.runtime.call;

import dev.holdfast.runtime.queue.Lane;

/**
 * A7: bounds the calls that a busy lane's new owner takes on, if it is short of connections, until
 * an answer shows how fast they go. The last owner may be frozen with most of the service's
 * connections, and a crowd of requests has waited for the takeover. For the object's worker.
 */
final class SlowStart {
  /** An owner that left fewer calls than this keeps too few connections to matter. */
  private static final int INHERITED_MIN = 64;

  /** A service that has not answered by then may be down, which must not shut the object. */
  private static final long MILLIS_MAX = 2_000;

  private final Lane lane;
  private final long inherited;
  private final long beganAtMillis;
  private boolean isOver;

  SlowStart(Lane lane, long nowMillis) {
    this.lane = lane;
    inherited = lane.isInherited() ? lane.backlog() : 0;
    beganAtMillis = nowMillis;
    isOver = inherited < INHERITED_MIN;
  }

  /** Returns whether it has added as many calls as it inherited, and must wait for an answer. */
  boolean isFull(long nowMillis) {
    isOver |= Math.abs(nowMillis - beganAtMillis) >= MILLIS_MAX;
    return !isOver && lane.backlog() >= 2 * inherited;
  }

  void onAnswer() {
    isOver = true;
  }
}
