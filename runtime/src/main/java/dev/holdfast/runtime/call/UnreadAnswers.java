package dev.holdfast.runtime.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The answers to one outbox's calls that may have reached this machine, but not yet the loop. A
 * timer waits until the transport has reported all that had come by the timer's time. That usually
 * takes a tick, and all timers wait. If it takes longer, only those of objects with a call under
 * way go on waiting. For the loop only.
 */
final class UnreadAnswers {
  /** Finding the callers takes a pass over the window, so it is done no more often. */
  private static final long SURVEY_MILLIS = 200;

  private final Supplier<Stream<PendingCall>> calls;
  private Set<ObjectAddress> callers = Set.of();
  private long lagMillis;
  private long tickedAtNanos;
  private long surveyedAtNanos;

  UnreadAnswers(Supplier<Stream<PendingCall>> calls, long nowNanos) {
    this.calls = calls;
    tickedAtNanos = nowNanos;
    surveyedAtNanos = nowNanos;
  }

  void tick(long nowNanos, long lagNanos) {
    tickedAtNanos = nowNanos;
    lagMillis = Math.ceilDiv(lagNanos, MILLISECONDS.toNanos(1));
    if (lagMillis < Math.min(SURVEY_MILLIS, millisSinceSurvey())) {
      callers = Set.of();
    } else if (millisSinceSurvey() >= SURVEY_MILLIS) {
      surveyedAtNanos = nowNanos;
      callers =
          calls
              .get()
              .filter(PendingCall::isUnderWay)
              .map(PendingCall::caller)
              .collect(Collectors.toSet());
    }
  }

  /** Returns whether a timer that is so late might pass such an answer. */
  boolean mayConcern(ObjectAddress object, long lateMillis) {
    return lateMillis < lagMillis && (lateMillis < millisSinceSurvey() || callers.contains(object));
  }

  /** Returns how far behind the transport was at the last tick. */
  long lagMillis() {
    return lagMillis;
  }

  private long millisSinceSurvey() {
    return Math.ceilDiv(tickedAtNanos - surveyedAtNanos, MILLISECONDS.toNanos(1));
  }
}
