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
  /** Any beyond these are only in {@linkplain Doubts doubt}. */
  static final int CALLS_MAX = 16_384;

  private final Map<ObjectAddress, Set<Key>> byCaller = new HashMap<>();

  /** Nearly always 0, and then no turn takes the lock. */
  private volatile int size;

  void add(PendingCall call) {
    add(call.caller(), call.key());
  }

  synchronized void add(ObjectAddress caller, Key call) {
    if (size < CALLS_MAX && byCaller.computeIfAbsent(caller, _ -> new HashSet<>()).add(call)) {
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
