package dev.holdfast.runtime.call;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * A7: tells the callers of one kind how many more calls they may make before those would wait too
 * long. For the calls' thread only.
 */
final class Pacing {
  private static final long WAIT_MILLIS = 500;

  /** Where connections and memory allow, a call may wait for this part of its time-out. */
  private static final int TIME_OUT_PART = 20;

  /** Calls that have longer than this can wait on disk, as those with no time-out do. */
  private static final long TIME_OUT_MILLIS_MAX = TimeUnit.MINUTES.toMillis(1);

  private final CallQueue newCalls;
  private final List<Caller> paced = new ArrayList<>();
  private boolean hasCallersBehind;

  Pacing(CallQueue newCalls) {
    this.newCalls = newCalls;
  }

  static boolean appliesTo(Caller caller, boolean hasFewConnections) {
    return hasFewConnections || isTimed(caller);
  }

  static boolean isTimed(Caller caller) {
    return caller.timeOutMillis() <= TIME_OUT_MILLIS_MAX;
  }

  boolean hasCallersBehind() {
    return hasCallersBehind;
  }

  boolean isIdle() {
    return paced.isEmpty();
  }

  /** Callers take turns, so each of a caller's calls waits for one of every other's. */
  void review(double nanosPerCall, boolean hasFewConnections) {
    double roundMillis = nanosPerCall * newCalls.callers().size() / 1e6;
    Predicate<Caller> isPaced =
        it -> roundMillis > 0 && appliesTo(it, hasFewConnections) && newCalls.countOf(it) > 0;
    paced.stream().filter(isPaced.negate()).forEach(it -> it.setRoom(Caller.UNPACED));
    paced.clear();
    hasCallersBehind = false;
    if (roundMillis > 0) {
      newCalls.callers().stream().filter(isPaced).forEach(paced::add);
    }
    for (Caller caller : paced) {
      int waitingMax = (int) (waitMillisMax(caller, hasFewConnections) / roundMillis);
      int room = waitingMax - newCalls.countOf(caller);
      hasCallersBehind |= caller.isBehind() || room < 0;
      caller.setRoom(room);
    }
  }

  private static long waitMillisMax(Caller caller, boolean hasFewConnections) {
    return hasFewConnections || caller.outlet().isCrowded()
        ? WAIT_MILLIS
        : Math.max(WAIT_MILLIS, caller.timeOutMillis() / TIME_OUT_PART);
  }
}
