package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.Backoff;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.queue.Lane;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The calls of a lane that block a timer, and when to send each next. Such a call begins its
 * back-off afresh, and goes ahead of other repeats. This only saves time, so it is kept in memory,
 * and for the first few calls: if all went ahead, none would. For the object's worker.
 */
final class UrgentCalls {
  private static final int CALLS_MAX = 64;

  private final Map<ItemNumber, Next> calls = new LinkedHashMap<>();
  private long firstDueMillis = Lane.NEVER;

  private record Next(long dueMillis, int failures) {}

  /** Returns a time before which none is due. */
  long dueMillis() {
    return firstDueMillis;
  }

  void add(ItemNumber call, Backoff backoff, long nowMillis) {
    if (calls.size() < CALLS_MAX && !calls.containsKey(call)) {
      put(call, new Next(nowMillis + backoff.pauseMillis(1), 1));
    }
  }

  void remove(ItemNumber call) {
    calls.remove(call);
  }

  void onFailed(ItemNumber call, Backoff backoff, long nowMillis) {
    Next last = calls.get(call);
    if (last != null) {
      int failures = last.failures + 1;
      put(call, new Next(nowMillis + backoff.pauseMillis(failures), failures));
    }
  }

  /**
   * Offers each call that is due while there is room, and forgets any that {@code send} declines.
   */
  void sendDue(long nowMillis, BooleanSupplier hasRoom, Predicate<ItemNumber> send) {
    var all = new LinkedHashMap<>(calls);
    calls.clear();
    firstDueMillis = Lane.NEVER;
    all.forEach((call, next) -> {
      if (next.dueMillis > nowMillis || !hasRoom.getAsBoolean()) {
        put(call, next);
      } else if (send.test(call)) {
        put(call, new Next(Lane.NEVER, next.failures));
      }
    });
  }

  private void put(ItemNumber call, Next next) {
    calls.put(call, next);
    firstDueMillis = Math.min(firstDueMillis, next.dueMillis);
  }
}
