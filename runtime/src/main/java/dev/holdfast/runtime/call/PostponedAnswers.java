package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * One outbox's calls whose answers came, and could not be handled just then: they need another jar,
 * or their handler has no thread to spare. Such a call is sent again. Since it is known to have
 * been answered, its caller's timers wait for it however long that takes. The callers' turns write
 * this, so it also stops a timer that is next in the mailbox. For that alone, it briefly has the
 * calls whose handlers threw. Any thread may use it.
 */
final class PostponedAnswers {
  /** The timers of any beyond these find out in their own turns, from {@link AnsweredCalls}. */
  private static final int CALLS_MAX = 16_384;

  private final Map<ObjectAddress, Set<Key>> byCaller = new HashMap<>();

  /** Nearly always 0, and then no turn takes the lock. */
  private volatile int size;

  synchronized void add(PendingCall call) {
    if (size < CALLS_MAX
        && byCaller.computeIfAbsent(call.caller(), _ -> new HashSet<>()).add(call.key())) {
      size++;
    }
  }

  void remove(PendingCall call) {
    if (size > 0) {
      synchronized (this) {
        Set<Key> keys = byCaller.get(call.caller());
        if (keys != null && keys.remove(call.key())) {
          size--;
          if (keys.isEmpty()) {
            byCaller.remove(call.caller());
          }
        }
      }
    }
  }

  boolean concern(ObjectAddress object) {
    if (size == 0) {
      return false;
    }
    synchronized (this) {
      return byCaller.containsKey(object);
    }
  }
}
