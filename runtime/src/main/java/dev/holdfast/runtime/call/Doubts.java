package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One outbox's calls that the service may have answered without this owner's knowing: those of
 * earlier owners, those that were under way while the node stood still, and those whose answer had
 * to be dropped. A timer is often the time-out of such a call, so the caller's timers wait until
 * the service has had a fair chance to say it again. For the loop only.
 *
 * <p>That chance is a little under a second from the call's attempt. Calls that are still waiting
 * for theirs, or are in a crowd of attempts, count for as long as the queue moves, but never beyond
 * {@code longestNanos}.
 */
final class Doubts {
  /** Enough for a slow service, or a few quick failures, and leaves a timer under a second late. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** So many attempts may be queueing for connections, or at the service. */
  private static final int CROWD = 128;

  private final long longestNanos;
  private final long openedAtNanos;
  private final Map<ObjectAddress, Caller> callers = new LinkedHashMap<>();

  /** When the queue of inherited calls last moved, at a service that was not down. */
  private long movedAtNanos;

  /** Until when all attempts are waited for, because a crowd of them is being answered. */
  private long crowdedUntilNanos;

  private int sentAtLastTick;

  private static final class Caller {
    final Set<Key> unsent = new HashSet<>();
    final Set<Key> sent = new HashSet<>();
    final long sinceNanos;
    long patientUntilNanos;

    Caller(long sinceNanos) {
      this.sinceNanos = sinceNanos;
      patientUntilNanos = sinceNanos;
    }

    void await(Key call, long untilNanos) {
      sent.add(call);
      if (untilNanos - patientUntilNanos > 0) {
        patientUntilNanos = untilNanos;
      }
    }
  }

  Doubts(long nowNanos, long longestNanos) {
    this.longestNanos = longestNanos;
    openedAtNanos = nowNanos;
    movedAtNanos = nowNanos;
    crowdedUntilNanos = nowNanos;
  }

  /** An earlier owner's call has been read from the store. */
  void inherit(PendingCall call, long nowNanos) {
    if (nowNanos - openedAtNanos < longestNanos) {
      callers.computeIfAbsent(call.caller(), _ -> new Caller(openedAtNanos)).unsent.add(call.key());
    }
  }

  /** An attempt begins. One at a service that is down is no reason to wait any longer. */
  void onAttempt(PendingCall call, boolean serviceIsDown, long nowNanos) {
    Caller caller = callers.get(call.caller());
    if (caller != null && caller.unsent.remove(call.key())) {
      movedAtNanos = serviceIsDown ? movedAtNanos : nowNanos;
      caller.await(call.key(), movedAtNanos + PATIENCE_NANOS);
    }
  }

  /** The answer to an attempt of this owner's may be unread, or has been dropped. */
  void suspect(PendingCall call, long nowNanos) {
    callers
        .computeIfAbsent(call.caller(), _ -> new Caller(nowNanos))
        .await(call.key(), nowNanos + PATIENCE_NANOS);
  }

  /** The node has stood still, which must not use up the patience with calls not yet attempted. */
  void onStall(long nowNanos) {
    movedAtNanos = nowNanos;
  }

  /** The call's answer is in its caller's mailbox, where no later timer can pass it. */
  void onAnswer(PendingCall call, long nowNanos) {
    Caller caller = callers.get(call.caller());
    if (caller != null) {
      caller.unsent.remove(call.key());
      if (caller.sent.remove(call.key()) && sentAtLastTick >= CROWD) {
        crowdedUntilNanos = nowNanos + PATIENCE_NANOS;
        movedAtNanos = nowNanos;
      }
    }
  }

  /** Returns whether a call is inherited, and timers may be waiting for its first attempt. */
  boolean isUnsent(PendingCall call) {
    Caller caller = callers.get(call.caller());
    return caller != null && caller.unsent.contains(call.key());
  }

  /** Returns whether inherited calls that have had no attempt yet are still worth waiting for. */
  boolean awaitsUnsent(long nowNanos) {
    return nowNanos - movedAtNanos < PATIENCE_NANOS && nowNanos - openedAtNanos < longestNanos;
  }

  /** Returns whether an object's timers must wait for one of the calls that are known here. */
  boolean concern(ObjectAddress object, long nowNanos) {
    Caller caller = callers.get(object);
    return caller != null
        && (awaitsSent(caller, nowNanos) || (!caller.unsent.isEmpty() && awaitsUnsent(nowNanos)));
  }

  /** Forgets the callers for whom nothing can be gained by waiting. */
  void tick(long nowNanos) {
    boolean inheriting = nowNanos - openedAtNanos < longestNanos;
    callers
        .values()
        .removeIf(it -> !awaitsSent(it, nowNanos) && (it.unsent.isEmpty() || !inheriting));
    sentAtLastTick = callers.values().stream().mapToInt(it -> it.sent.size()).sum();
  }

  private boolean awaitsSent(Caller caller, long nowNanos) {
    return !caller.sent.isEmpty()
        && (nowNanos - caller.patientUntilNanos < 0 || nowNanos - crowdedUntilNanos < 0)
        && nowNanos - caller.sinceNanos < longestNanos;
  }
}
