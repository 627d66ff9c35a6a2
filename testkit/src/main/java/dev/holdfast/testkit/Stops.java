package dev.holdfast.testkit;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Where the clock's leaps must stop for requests and calls that are under way. Deadlines leap with
 * the clock, but nodes' work and back-offs do not, so they need time that really passes.
 */
final class Stops {
  /** Longer than a takeover, or any back-off. After it, the work is taken to have ended. */
  private static final long WAIT_MILLIS = Duration.ofSeconds(10).toMillis();

  /** Long enough for an answer's turn to begin. */
  private static final long HANDLING_MILLIS = 50;

  private final Map<Object, Stop> byWork = new HashMap<>();

  private record Stop(long beganAtMillis, long fromMillis, long untilMillis) {}

  void onRequest(Exchange request, long nowMillis) {
    byWork.put(request, new Stop(nowMillis, nowMillis, nowMillis + WAIT_MILLIS));
  }

  void onReply(Exchange request) {
    byWork.remove(request);
  }

  /** A call gets an attempt each time that its age grows by half, so a long outage costs few. */
  void onFailedAttempt(String key, long nowMillis, long notBeforeMillis) {
    Stop last = byWork.get(key);
    long beganAtMillis = last == null ? nowMillis : last.beganAtMillis;
    // A round time, so that calls of about one age share their stops.
    long stepMillis = Long.highestOneBit(Math.max(1, (nowMillis - beganAtMillis) / 2));
    long nextMillis = Math.max(notBeforeMillis, (nowMillis / stepMillis + 1) * stepMillis);
    byWork.put(key, new Stop(beganAtMillis, nextMillis, nextMillis + WAIT_MILLIS));
  }

  void onAnswer(String key, long nowMillis) {
    byWork.put(key, new Stop(nowMillis, nowMillis, nowMillis + HANDLING_MILLIS));
  }

  /** Returns the time that no leap may pass. It may have passed. */
  long nextMillis(long nowMillis) {
    byWork.values().removeIf(stop -> stop.untilMillis <= nowMillis);
    return byWork.values().stream().mapToLong(Stop::fromMillis).min().orElse(Long.MAX_VALUE);
  }
}
