package dev.holdfast.runtime.work.call;

import dev.holdfast.runtime.queue.ItemNumber;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A2: the calls of a lane whose responses had begun, and not ended, at the last look. Each may be
 * an approval, so no timer that guards it may pass. Most end within a moment, so only once such a
 * timer can wait no longer is it cut off, and its call put in doubt. For the object's worker.
 */
final class UnfinishedAnswers {
  /** How late a timer may get. At 900 ms it would hold requests back. */
  private static final long LATE_MILLIS_MAX = 800;

  /** A timer that is later than that for other reasons still waits so long. */
  private static final long WAIT_MILLIS_MIN = 100;

  /** A call's attempt, and what cuts it off. */
  record Attempt(PendingCall call, Runnable cutOff) {}

  private record Seen(Attempt attempt, long firstMillis) {}

  private Map<ItemNumber, Seen> seen = Map.of();
  private long lookedAtMillis;

  /** The look was between the two times. */
  void onLook(List<Attempt> attempts, long fromMillis, long byMillis) {
    var now = new LinkedHashMap<ItemNumber, Seen>();
    for (Attempt attempt : attempts) {
      Seen before = underWay(attempt.call.number());
      long firstMillis = before == null ? byMillis : Math.min(before.firstMillis, byMillis);
      now.putIfAbsent(attempt.call.number(), new Seen(attempt, firstMillis));
    }
    seen = now;
    lookedAtMillis = fromMillis;
  }

  /** Returns whether a timer that guards these calls must wait for another look. */
  boolean delay(List<ItemNumber> guarded, long dueMillis) {
    for (ItemNumber number : guarded) {
      Seen it = underWay(number);
      if (it != null
          && (lookedAtMillis - dueMillis < LATE_MILLIS_MAX
              || lookedAtMillis - it.firstMillis < WAIT_MILLIS_MIN)) {
        return true;
      }
    }
    return false;
  }

  List<ItemNumber> numbersOf(Predicate<StoredCall> which) {
    return seen.isEmpty()
        ? List.of()
        : seen.values().stream()
            .map(it -> it.attempt.call)
            .filter(it -> which.test(it.stored()))
            .map(PendingCall::number)
            .toList();
  }

  @Nullable Attempt find(ItemNumber number) {
    Seen it = underWay(number);
    return it == null ? null : it.attempt;
  }

  private @Nullable Seen underWay(ItemNumber number) {
    Seen it = seen.get(number);
    return it != null && (it.attempt.call.isHandedOver() || it.attempt.call.caller().isGone())
        ? it
        : null;
  }
}
