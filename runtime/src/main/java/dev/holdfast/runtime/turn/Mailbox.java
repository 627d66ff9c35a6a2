package dev.holdfast.runtime.turn;

import dev.holdfast.runtime.port.Limits;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input gate: events wait here, and one worker at a time takes them one at a time. The loop and
 * that worker share it.
 *
 * <p>Timers and answers go before arrivals. They finish work that the object has already taken on,
 * and under overload it is new work that should wait.
 */
final class Mailbox {
  private final ArrayDeque<Letter> owed = new ArrayDeque<>(2);
  private final ArrayDeque<Letter> arrivals = new ArrayDeque<>(2);
  private boolean attended;
  private long busySinceNanos;
  private long lastTakenNanos;
  private long meanTurnNanos;

  record Letter(Event event, long postedAtNanos) {}

  /** Adds an event, and returns whether the caller must now send a worker. */
  synchronized boolean add(Event event, long nowNanos) {
    (event instanceof Arrival ? arrivals : owed).add(new Letter(event, nowNanos));
    if (attended) {
      return false;
    }
    attended = true;
    busySinceNanos = nowNanos;
    lastTakenNanos = nowNanos;
    return true;
  }

  /** Returns the next event. If there is none, the worker must leave. */
  synchronized @Nullable Letter take(long nowNanos) {
    meanTurnNanos += (nowNanos - lastTakenNanos - meanTurnNanos) / 32;
    lastTakenNanos = nowNanos;
    Letter next = owed.isEmpty() ? arrivals.poll() : owed.poll();
    attended = next != null;
    return next;
  }

  /**
   * Returns whether a new arrival should be refused. A burst may queue for as long as it takes; a
   * queue that never clears only adds delay, and is cut back to a short one.
   */
  synchronized boolean isCongested(long nowNanos, Limits limits) {
    Letter oldest = arrivals.peek();
    if (oldest == null || nowNanos - busySinceNanos < limits.burstNanos()) {
      return false;
    }
    // By the wait so far alone, shedding would go on until the queue was empty and the object
    // idle. By the forecast alone, one slow turn would shed.
    long turnNanos = Math.max(meanTurnNanos, nowNanos - lastTakenNanos);
    long forecastNanos = turnNanos * (arrivals.size() + owed.size());
    return Math.min(nowNanos - oldest.postedAtNanos, forecastNanos) > limits.queueDelayNanos();
  }

  /** Returns for how long no event has been taken, though the object has work. */
  synchronized long stalledNanos(long nowNanos) {
    return attended ? nowNanos - lastTakenNanos : 0;
  }

  /** Empties the mailbox, and returns the arrivals that were in it. */
  synchronized List<Event> clear() {
    List<Event> dropped = arrivals.stream().map(Letter::event).toList();
    arrivals.clear();
    owed.clear();
    return dropped;
  }
}
