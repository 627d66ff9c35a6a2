package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the {@linkplain UnreadCalls unread} calls in doubt of objects whose timers are waiting,
 * and keeps each outside the window for as long as a timer waits after its first attempt. Behind
 * calls that keep failing, the window could take hours to reach them. One pass over the store
 * serves all the objects that were waiting when it began. For the loop only.
 */
final class FetchedCalls {
  /** Beyond this, an object waits for the next pass, or has its calls fetched again. */
  private static final int CALLERS_MAX = 16_384;

  private static final int SCANNED_BYTES_PER_STEP = 2 << 20;
  private static final int FETCHED_BYTES_PER_STEP = 256 << 10;
  private static final int KEPT_BYTES_MAX = 2 << 20;
  private static final int ROW_BYTES = 256;

  private final CallOutbox outbox;
  private final UnreadCalls unread;
  private final Set<ObjectAddress> waiting = new HashSet<>();
  private final Set<ObjectAddress> served = new HashSet<>();

  /** The last step's calls. The next step waits until each has had its attempt. */
  private final ArrayDeque<PendingCall> unsent = new ArrayDeque<>();

  /** The calls that have had an attempt. No step is read while they fill their bound. */
  private final List<Kept> kept = new ArrayList<>();

  private long keptBytes;
  private Set<ObjectAddress> inPass = Set.of();

  /** Where the pass goes on, or null while a step is being read. */
  private @Nullable Key next;

  private record Step(List<PendingCall> calls, Key next) {}

  private record Kept(PendingCall call, long untilNanos) {}

  FetchedCalls(CallOutbox outbox, UnreadCalls unread) {
    this.outbox = outbox;
    this.unread = unread;
  }

  /** A timer is due. Returns whether it must wait for calls that may be on disk. */
  boolean awaits(ObjectAddress object) {
    if (!unread.mayConcern(object) || hasServed(object)) {
      return false;
    }
    if (waiting.size() < CALLERS_MAX) {
      waiting.add(object);
    }
    return true;
  }

  /** Returns whether all of an object's calls in doubt have been in memory. */
  boolean hasServed(ObjectAddress object) {
    return served.contains(object);
  }

  void tick(long nowNanos) {
    while (!unsent.isEmpty() && !outbox.doubts().isUnsent(unsent.getFirst())) {
      PendingCall call = unsent.removeFirst();
      kept.add(new Kept(call, nowNanos + Doubts.PATIENCE_NANOS));
      keptBytes += call.weightBytes();
    }
    kept.removeIf(it -> tryRelease(it, nowNanos));
    if (inPass.isEmpty() && !waiting.isEmpty() && unread.isSurveyOver()) {
      waiting.removeIf(it -> !unread.mayConcern(it) || hasServed(it));
      inPass = Set.copyOf(waiting);
      waiting.clear();
      next = unread.first();
    }
    if (!inPass.isEmpty() && next != null && unsent.isEmpty() && keptBytes < KEPT_BYTES_MAX) {
      Key from = next;
      Set<ObjectAddress> callers = inPass;
      next = null;
      outbox.host().read(store -> read(store, from, callers), this::merge);
    }
  }

  private boolean tryRelease(Kept it, long nowNanos) {
    boolean makesRoom = keptBytes >= KEPT_BYTES_MAX && it.call.isAnswered();
    if (outbox.missed().contains(it.call) || (nowNanos - it.untilNanos < 0 && !makesRoom)) {
      return false;
    }
    it.call.keep(false);
    outbox.lastChances().remove(it.call);
    keptBytes -= it.call.weightBytes();
    return true;
  }

  private void merge(Step step) {
    for (PendingCall call : step.calls) {
      if (!call.key().isBelow(unread.first())) {
        call.keep(true);
        outbox.doubts().inherit(call);
        outbox.dispatcher().hasten(call);
        unsent.add(call);
      }
    }
    next = step.next;
    if (!step.next.isBelow(unread.end())) {
      if (served.size() + inPass.size() > CALLERS_MAX) {
        served.clear();
      }
      served.addAll(inPass);
      inPass = Set.of();
    }
  }

  /** On a worker. */
  private Step read(ShardStore store, Key from, Set<ObjectAddress> callers) {
    var calls = new ArrayList<PendingCall>();
    long[] scanned = {0};
    long[] fetched = {0};
    Key[] stop = {unread.end()};
    store.scan(
        from,
        unread.end(),
        (key, value) -> {
          if (scanned[0] >= SCANNED_BYTES_PER_STEP || fetched[0] >= FETCHED_BYTES_PER_STEP) {
            stop[0] = key;
            return false;
          }
          scanned[0] += ROW_BYTES + value.length;
          StoredCall call = StoredCall.decode(value);
          if (callers.contains(call.caller()) && outbox.mayHaveBeenAnswered(key)) {
            fetched[0] += ROW_BYTES + value.length;
            calls.add(PendingCall.fetched(outbox, key, value, call));
          }
          return true;
        });
    return new Step(calls, stop[0]);
  }
}
