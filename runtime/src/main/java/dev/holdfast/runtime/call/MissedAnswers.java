package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/**
 * One outbox's calls whose answers came and were let go, for want of room or because their handler
 * threw. The delay is this node's and not the service's, so timers wait until a repeat has been
 * answered or has failed, however long it takes to get a slot and room. For the loop only.
 */
final class MissedAnswers {
  private static final Comparator<PendingCall> OLDEST_FIRST =
      (a, b) ->
          a.askedSinceNanos() == b.askedSinceNanos()
              ? a.key().compareTo(b.key())
              : Long.signum(a.askedSinceNanos() - b.askedSinceNanos());

  private final Map<Key, PendingCall> byKey = new HashMap<>();
  private final Map<ObjectAddress, TreeSet<PendingCall>> byCaller = new HashMap<>();

  /** Of two copies of a call, the first stays, since it has been asking for longer. */
  void add(PendingCall call) {
    if (byKey.putIfAbsent(call.key(), call) == null) {
      byCaller.computeIfAbsent(call.caller(), _ -> new TreeSet<>(OLDEST_FIRST)).add(call);
    }
  }

  /** An attempt at any copy of the call has been answered, or has failed. */
  void remove(PendingCall copy) {
    PendingCall call = byKey.isEmpty() ? null : byKey.remove(copy.key());
    if (call != null) {
      byCaller.computeIfPresent(
          call.caller(), (_, calls) -> calls.remove(call) && calls.isEmpty() ? null : calls);
    }
  }

  boolean contains(PendingCall call) {
    return !byKey.isEmpty() && byKey.get(call.key()) == call;
  }

  /**
   * Returns whether a timer might pass such an answer. Calls that were first sent after its time do
   * not count, or a stream of large answers could keep it waiting for ever.
   */
  boolean concern(ObjectAddress object, long dueAtNanos) {
    TreeSet<PendingCall> calls = byCaller.get(object);
    return calls != null && calls.first().askedSinceNanos() - dueAtNanos <= 0;
  }
}
