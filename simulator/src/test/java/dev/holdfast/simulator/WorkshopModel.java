package dev.holdfast.simulator;

import dev.holdfast.api.Call;
import dev.holdfast.api.PendingReply;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What one version of a {@link Workshop} should hold, in plain collections. */
final class WorkshopModel {
  record Deferred(PendingReply reply, long deadlineMillis) {}

  record Timer(long dueMillis, boolean guards) {}

  final TreeMap<Long, String> shelf = new TreeMap<>();
  final TreeMap<String, Timer> timers = new TreeMap<>();
  final TreeMap<Long, Call> calls = new TreeMap<>();
  final Set<Long> questions = new TreeSet<>();
  final TreeMap<Long, Deferred> deferred = new TreeMap<>();
  final TreeMap<String, Long> lastHeardFrom = new TreeMap<>();

  /** The calls that the object was told had no effect. */
  final Set<Long> denied = new TreeSet<>();

  /** The orders of which it was told that no answer came. */
  final Set<Long> unanswered = new TreeSet<>();

  final Set<Long> cancelled = new TreeSet<>();

  WorkshopModel copy() {
    var copy = new WorkshopModel();
    copy.shelf.putAll(shelf);
    copy.timers.putAll(timers);
    copy.calls.putAll(calls);
    copy.questions.addAll(questions);
    copy.deferred.putAll(deferred);
    copy.lastHeardFrom.putAll(lastHeardFrom);
    copy.denied.addAll(denied);
    copy.unanswered.addAll(unanswered);
    copy.cancelled.addAll(cancelled);
    return copy;
  }
}
