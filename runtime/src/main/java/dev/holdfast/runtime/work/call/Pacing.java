package dev.holdfast.runtime.work.call;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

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

  boolean isIdle() {
    return paced.isEmpty();
  }

  /** A new call is about to be taken. */
  void onTurn() {
    share += (1.0 / newCalls.callers().size() - share) / turnsAveraged;
  }

  /**
   * Callers take turns, so each of a caller's calls waits for at most one of every other's. But
   * many callers with one call each are soon gone, so none is behind while its share of the turns
   * would clear the whole queue in time. With {@code answerNanos} of 0, none is paced.
   */
  void review(long answerNanos, int capacity, boolean hasFewConnections) {
    turnsAveraged = capacity;
    double turnMillis = answerNanos / 1e6 / capacity;
    double roundMillis = turnMillis * newCalls.callers().size();
    Predicate<Caller> isPaced =
        it -> roundMillis > 0 && appliesTo(it, hasFewConnections) && newCalls.countOf(it) > 0;
    paced.stream().filter(isPaced.negate()).forEach(it -> it.setRoom(Caller.UNPACED));
    paced.clear();
    hasCallersBehind = false;
    if (roundMillis > 0) {
      newCalls.callers().stream().filter(isPaced).forEach(paced::add);
    }
    int waiting = newCalls.callers().stream().mapToInt(newCalls::countOf).sum();
    for (Caller caller : paced) {
      long waitMillis = waitMillisMax(caller);
      int roomInRounds = (int) (waitMillis / roundMillis) - newCalls.countOf(caller);
      int room = Math.max(roomInRounds, (int) (share * waitMillis / turnMillis) - waiting);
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
