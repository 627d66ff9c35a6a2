package dev.holdfast.runtime.work.call;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Calls that wait for an attempt. Their callers take turns. For the calls' thread only. */
final class CallQueue {
  private final SequencedMap<Caller, ArrayDeque<PendingCall>> callers = new LinkedHashMap<>();
  private final Sort sort;
  private int inFlight;

  enum Sort {
    PROMPT,
    /** Its calls keep within their callers' {@linkplain BacklogWindow windows}. */
    BACKLOG,
    /** So do these, beyond the attempts that those assure to calls which can be saved. */
    LIVE_BACKLOG
  }

  CallQueue(Sort sort) {
    this.sort = sort;
  }

  boolean isBacklog() {
    return sort != Sort.PROMPT;
  }

  /** Returns whether a caller's next call may go without spare time or spare slots. */
  boolean isAssured(Caller caller) {
    return sort == Sort.PROMPT || (sort == Sort.LIVE_BACKLOG && caller.window().isAssured());
  }

  /** Returns how many of the attempts that began here are under way. */
  int inFlight() {
    return inFlight;
  }

  void addInFlight(PendingCall call, int change) {
    inFlight += change;
    if (isBacklog()) {
      call.caller().addBacklogUnderWay(change);
      call.setInWindow(change > 0);
    }
  }

  void add(PendingCall call) {
    callers.computeIfAbsent(call.caller(), _ -> new ArrayDeque<>(2)).add(call);
  }

  /** Makes a call that was taken, and has not been sent, its caller's first again. */
  void putBack(PendingCall call) {
    call.putBack();
    callers.computeIfAbsent(call.caller(), _ -> new ArrayDeque<>(2)).addFirst(call);
  }

  Set<Caller> callers() {
    return callers.keySet();
  }

  int countOf(Caller caller) {
    ArrayDeque<PendingCall> calls = callers.get(caller);
    return calls == null ? 0 : calls.size();
  }

  boolean isEmpty() {
    while (!callers.isEmpty()) {
      ArrayDeque<PendingCall> first = callers.firstEntry().getValue();
      while (!first.isEmpty() && drops(first.getFirst())) {
        first.removeFirst();
      }
      if (!first.isEmpty()) {
        return false;
      }
      callers.pollFirstEntry();
    }
    return true;
  }

  /** Passes over the callers that must wait, and returns whether any other has a call. */
  boolean hasNext() {
    for (int left = callers.size(); left > 0 && !isEmpty(); left--) {
      var first = callers.firstEntry();
      Caller caller = first.getKey();
      if ((isAssured(caller) || !caller.window().isFull()) && caller.isConfirmed()) {
        return true;
      }
      callers.putLast(first.getKey(), first.getValue());
    }
    return false;
  }

  /** {@link #hasNext} must just have said yes. */
  PendingCall peek() {
    return callers.firstEntry().getValue().getFirst();
  }

  /** Takes out the calls that were here at the last review too. */
  void takeStale(BiConsumer<Caller, List<PendingCall>> taker) {
    callers.forEach((caller, calls) -> {
      var stale = new ArrayList<PendingCall>();
      for (PendingCall call : calls) {
        if (call.review() && call.isWanted()) {
          call.take();
          stale.add(call);
        }
      }
      if (!stale.isEmpty()) {
        taker.accept(caller, stale);
      }
    });
  }

  List<PendingCall> takeAll() {
    List<PendingCall> all = callers.values().stream().flatMap(ArrayDeque::stream).toList();
    callers.clear();
    return all;
  }

  /** Takes a call of the caller whose turn it is. {@link #hasNext} must just have said yes. */
  PendingCall take() {
    var first = callers.pollFirstEntry();
    PendingCall call = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      callers.put(first.getKey(), first.getValue());
    }
    return call;
  }

  private static boolean drops(PendingCall call) {
    boolean drops = !call.isWanted();
    if (drops) {
      call.settle();
    }
    return drops;
  }

  /** Forgets the calls that are no longer wanted, since no send budget counts their memory. */
  void purge(Predicate<PendingCall> ends) {
    callers.values().forEach(calls -> calls.removeIf(call -> drops(call) || ends.test(call)));
    callers.values().removeIf(ArrayDeque::isEmpty);
  }
}
