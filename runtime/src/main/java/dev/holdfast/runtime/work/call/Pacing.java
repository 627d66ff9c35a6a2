package dev.holdfast.runtime.work.call;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A7: tells the callers of one kind how many more calls they may make before those would wait too
 * long. For the calls' thread only.
 */
final class Pacing {
  /** For calls whose time-out is unknown or distant, where connections are few. */
  private static final long WAIT_MILLIS = 500;

  /** A call may wait for this part of its time-out, so it is still in time if the pace halves. */
  private static final int TIME_OUT_PART = 3;

  private static final long WAIT_MILLIS_MAX = 5_000;

  /** Calls that have longer than this can wait on disk, as those with no time-out do. */
  private static final long TIME_OUT_MILLIS_MAX = TimeUnit.MINUTES.toMillis(1);

  private final CallQueue newCalls;
  private final List<Caller> paced = new ArrayList<>();
  private boolean hasCallersBehind;

  /** The part of the latest turns that a caller would have had, if it always had a call waiting. */
  private double share = 1;

  private int turnsAveraged = 1;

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

  /** Returns whether it has a caller to pace, even where connections are plenty. */
  boolean hasTimedCallers() {
    return Stream.concat(paced.stream(), newCalls.callers().stream()).anyMatch(Pacing::isTimed);
  }

  boolean isIdle() {
    return paced.isEmpty();
  }

  /** A new call is about to be taken. */
  void onTurn() {
    share += (1.0 / newCalls.callers().size() - share) / turnsAveraged;
  }

  /**
   * A caller is behind once its share of the turns would not clear its calls in time. With {@code
   * answerNanos} of 0, none is paced.
   */
  void review(long answerNanos, int capacity, boolean hasFewConnections) {
    turnsAveraged = capacity;
    double turnMillis = answerNanos / 1e6 / capacity;
    // A caller that is behind may have a crowd waiting, even if all its calls have just left.
    Predicate<Caller> isPaced =
        it ->
            turnMillis > 0
                && appliesTo(it, hasFewConnections)
                && (newCalls.countOf(it) > 0 || it.isBehind());
    paced.stream().filter(isPaced.negate()).forEach(it -> it.setRoom(Caller.UNPACED));
    paced.removeIf(isPaced.negate().or(it -> newCalls.countOf(it) > 0));
    hasCallersBehind = false;
    if (turnMillis > 0) {
      newCalls.callers().stream().filter(isPaced).forEach(paced::add);
    }
    for (Caller caller : paced) {
      int room = (int) (share * waitMillisMax(caller) / turnMillis) - newCalls.countOf(caller);
      hasCallersBehind |= caller.isBehind() || room < 0;
      caller.setRoom(room);
    }
  }

  private static long waitMillisMax(Caller caller) {
    return isTimed(caller)
        ? Math.min(caller.timeOutMillis() / TIME_OUT_PART, WAIT_MILLIS_MAX)
        : WAIT_MILLIS;
  }
}
