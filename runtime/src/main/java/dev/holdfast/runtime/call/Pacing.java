package dev.holdfast.runtime.call;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * A7: tells the callers of one kind whether their new calls would wait so long that they must take
 * on no more. For the calls' thread only.
 */
final class Pacing {
  private static final long WAIT_MILLIS = 500;

  /** Where connections and memory allow, a call may wait for this part of its time-out. */
  private static final int TIME_OUT_PART = 20;

  /** Calls that have longer than this can wait on disk, as those with no time-out do. */
  private static final long TIME_OUT_MILLIS_MAX = TimeUnit.MINUTES.toMillis(1);

  private final CallQueue newCalls;
  private final List<Caller> behind = new ArrayList<>();

  Pacing(CallQueue newCalls) {
    this.newCalls = newCalls;
  }

  static boolean appliesTo(Caller caller, boolean hasFewConnections) {
    return hasFewConnections || caller.timeOutMillis() <= TIME_OUT_MILLIS_MAX;
  }

  boolean hasCallersBehind() {
    return !behind.isEmpty();
  }

  /** Callers take turns, so each of a caller's calls waits for one of every other's. */
  void review(double nanosPerCall, boolean hasFewConnections) {
    double roundMillis = nanosPerCall * newCalls.callers().size() / 1e6;
    Predicate<Caller> isBehind =
        caller ->
            appliesTo(caller, hasFewConnections)
                && newCalls.countOf(caller) * roundMillis
                    > waitMillisMax(caller, hasFewConnections);
    behind.forEach(caller -> caller.setBehind(isBehind.test(caller)));
    behind.clear();
    if (roundMillis > 0) {
      newCalls.callers().stream().filter(isBehind).forEach(behind::add);
      behind.forEach(caller -> caller.setBehind(true));
    }
  }

  private static long waitMillisMax(Caller caller, boolean hasFewConnections) {
    return hasFewConnections || caller.outlet().isCrowded()
        ? WAIT_MILLIS
        : Math.max(WAIT_MILLIS, caller.timeOutMillis() / TIME_OUT_PART);
  }
}
