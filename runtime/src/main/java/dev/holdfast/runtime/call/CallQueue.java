package dev.holdfast.runtime.call;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Calls that wait for an attempt. Their callers take turns. For the calls' thread only. */
final class CallQueue {
  private final SequencedMap<Caller, ArrayDeque<PendingCall>> callers = new LinkedHashMap<>();
  private int inFlight;

  /** Returns how many of the attempts that began here are under way. */
  int inFlight() {
    return inFlight;
  }

  void addInFlight(int change) {
    inFlight += change;
  }

  void add(PendingCall call) {
    callers.computeIfAbsent(call.caller(), _ -> new ArrayDeque<>(2)).add(call);
  }

  boolean isEmpty() {
    while (!callers.isEmpty()) {
      ArrayDeque<PendingCall> first = callers.firstEntry().getValue();
      while (!first.isEmpty() && !first.getFirst().isWanted()) {
        first.removeFirst();
      }
      if (!first.isEmpty()) {
        return false;
      }
      callers.pollFirstEntry();
    }
    return true;
  }

  /** Takes a call of the caller whose turn it is. {@link #isEmpty} must just have said no. */
  PendingCall take() {
    var first = callers.pollFirstEntry();
    PendingCall call = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      callers.put(first.getKey(), first.getValue());
    }
    return call;
  }

  /** Forgets the calls that are no longer wanted, since no outlet counts their memory. */
  void purge() {
    callers.values().forEach(calls -> calls.removeIf(call -> !call.isWanted()));
    callers.values().removeIf(ArrayDeque::isEmpty);
  }
}
