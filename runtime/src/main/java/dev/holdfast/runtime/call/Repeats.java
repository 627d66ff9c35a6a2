package dev.holdfast.runtime.call;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queues of one destination's calls that may have been sent before. There is one for each
 * reason and kind of call, and they take turns. A service often fails for one kind alone, and that
 * kind's backlog then stands in no other's way. For the loop only.
 */
final class Repeats {
  /** An application may name its kinds after its objects. Any beyond these share their queues. */
  private static final int QUEUES_MAX = 64;

  private final SequencedMap<Name, CallQueue> queues = new LinkedHashMap<>();

  private record Name(CallQueue.Reason reason, String kind) {}

  CallQueue of(CallQueue.Reason reason, PendingCall call) {
    var name = new Name(reason, call.stored().kind());
    if (queues.size() >= QUEUES_MAX && !queues.containsKey(name)) {
      name = new Name(reason, "");
    }
    return queues.computeIfAbsent(name, _ -> new CallQueue(reason));
  }

  /** Returns the next queue that has a call and is allowed to start it, and ends its turn. */
  @Nullable CallQueue next(Predicate<CallQueue> mayStart) {
    for (var entries = queues.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      CallQueue queue = entry.getValue();
      if (mayStart.test(queue)) {
        queues.putLast(entry.getKey(), queue);
        return queue;
      }
      if (queue.isEmpty() && queue.inFlight() == 0) {
        entries.remove();
      }
    }
    return null;
  }

  boolean isEmpty() {
    return queues.isEmpty() || queues.values().stream().allMatch(CallQueue::isEmpty);
  }

  /** Returns the number of places, void or not. */
  int size() {
    return queues.values().stream().mapToInt(CallQueue::size).sum();
  }

  void purge() {
    queues.values().forEach(CallQueue::purge);
  }
}
