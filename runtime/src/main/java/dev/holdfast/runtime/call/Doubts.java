package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One outbox's calls that the service may have answered without this owner's knowing: those of
 * earlier owners, those that were under way while the node stood still, and those whose answer had
 * to be dropped. A timer is often the time-out of such a call, so the caller's timers wait until
 * the service has had a fair chance to say it again. For the loop only.
 *
 * <p>That chance is a little under a second from the call's attempt, and while that attempt lasts,
 * until the timer is as late. A call that is still waiting for its attempt has had no chance, and
 * counts however long that takes. Those in a {@link Crowd} count while it moves, but not beyond
 * {@code longestNanos} from the attempt. Time for which the node has stood still does not count.
 */
final class Doubts {
  /** Enough for a slow service, or a few quick failures, and leaves a timer under a second late. */
  static final long PATIENCE_MILLIS = 800;

  static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS);

  private final Crowd crowd;
  private final Stalls stalls;
  private final long longestNanos;
  private final Map<ObjectAddress, Caller> callers = new LinkedHashMap<>();

  /** Waits are judged as of the last tick, so that none runs out in a stall not yet noticed. */
  private long tickedAtNanos;

  private int sentAtLastTick;

  private static final class Caller {
    /** These are sent even if they leave the window, which might be long in coming back. */
    final Map<Key, PendingCall> unsent = new LinkedHashMap<>();

    final Set<Key> sent = new HashSet<>();

    /** Those of {@link #sent} whose attempt has neither failed nor been answered. */
    final Set<Key> underWay = new HashSet<>();

    /** Those of {@link #underWay} that have only met a stall. They stand in no crowd. */
    final Set<Key> unbroken = new HashSet<>();

    /** When the latest attempt to fail began, for those of {@link #sent} that have had one. */
    final Map<Key, Long> failedAskingAtNanos = new HashMap<>();

    /** How many of those began at each time. */
    final TreeMap<Long, Integer> failuresByAge = new TreeMap<>((a, b) -> Long.signum(a - b));

    long sinceNanos;

    /** A timer is waiting, so the calls in {@link #unsent} do not queue behind their shard's. */
    boolean hastened;

    long patientUntilNanos;

    /** Until then, the latest stall holds up the timers that have patience left. */
    long wakingUntilNanos;

    /** The first tick by which the transport had all the attempts that are awaited. */
    OptionalLong handedOverAtNanos = OptionalLong.empty();

    Caller(long sinceNanos) {
      this.sinceNanos = sinceNanos;
      patientUntilNanos = sinceNanos;
      wakingUntilNanos = sinceNanos;
    }

    int inCrowd() {
      return sent.size() - unbroken.size();
    }

    /** A call that has been asked for since a timer's time, and has failed, queues nowhere. */
    boolean hasInCrowdSince(long dueAtNanos) {
      return inCrowd() > failedAskingAtNanos.size()
          || (!failuresByAge.isEmpty() && failuresByAge.firstKey() - dueAtNanos < 0);
    }

    void noteFailure(PendingCall call) {
      forgetFailure(call);
      failedAskingAtNanos.put(call.key(), call.attemptedAtNanos());
      failuresByAge.merge(call.attemptedAtNanos(), 1, Integer::sum);
    }

    void forgetFailure(PendingCall call) {
      Long atNanos = failedAskingAtNanos.remove(call.key());
      if (atNanos != null) {
        failuresByAge.computeIfPresent(atNanos, (_, count) -> count == 1 ? null : count - 1);
      }
    }

    void await(PendingCall call, long untilNanos) {
      forgetFailure(call);
      sent.add(call.key());
      unbroken.remove(call.key());
      if (call.isUnderWay()) {
        underWay.add(call.key());
        handedOverAtNanos = OptionalLong.empty();
      }
      if (untilNanos - patientUntilNanos > 0) {
        patientUntilNanos = untilNanos;
      }
    }
  }

  Doubts(Crowd crowd, Stalls stalls, long nowNanos, long longestNanos) {
    this.crowd = crowd;
    this.stalls = stalls;
    this.longestNanos = longestNanos;
    tickedAtNanos = nowNanos;
  }

  /** An earlier owner's call has been read from the store. */
  void inherit(PendingCall call) {
    Caller caller = callers.computeIfAbsent(call.caller(), _ -> new Caller(tickedAtNanos));
    caller.unsent.put(call.key(), call);
  }

  void onAttempt(PendingCall call, long nowNanos) {
    Caller caller = callers.get(call.caller());
    if (caller != null && caller.unsent.remove(call.key()) != null) {
      caller.sinceNanos = tickedAtNanos;
      caller.await(call, nowNanos + PATIENCE_NANOS);
    }
  }

  /** The answer to an attempt of this owner's may be unread, or has been dropped. */
  void suspect(PendingCall call, long nowNanos) {
    await(call, nowNanos + PATIENCE_NANOS);
  }

  private void await(PendingCall call, long untilNanos) {
    Caller caller = callers.computeIfAbsent(call.caller(), _ -> new Caller(tickedAtNanos));
    if (!awaitsSent(caller, stalls.patienceMillis())) {
      // Its late timers were free to fire, so this is a new wait.
      caller.sinceNanos = tickedAtNanos;
    }
    caller.await(call, untilNanos);
  }

  /** The node has stood still during an attempt, which may have ended since. */
  void suspectAfterStall(PendingCall call, long nowNanos) {
    Caller caller = callers.computeIfAbsent(call.caller(), _ -> new Caller(tickedAtNanos));
    boolean unbroken =
        call.isUnderWay()
            && (!caller.sent.contains(call.key()) || caller.unbroken.contains(call.key()));
    await(call, tickedAtNanos);
    caller.wakingUntilNanos = nowNanos + PATIENCE_NANOS;
    if (unbroken) {
      caller.unbroken.add(call.key());
    }
  }

  /**
   * Attempts are written in order, and none of those that were started so long ago or later may
   * have been. A whole tick that is spent so is not the service's time.
   */
  void onUnwritten(long unwrittenNanos, long nowNanos) {
    if (unwrittenNanos == 0 || unwrittenNanos < nowNanos - tickedAtNanos) {
      return;
    }
    for (Caller caller : callers.values()) {
      long leftNanos = caller.patientUntilNanos - tickedAtNanos;
      if (leftNanos > 0 && nowNanos - caller.handedOverAtNanos.orElse(nowNanos) <= unwrittenNanos) {
        caller.patientUntilNanos = nowNanos + Math.min(leftNanos, PATIENCE_NANOS);
      }
    }
  }

  /** The node has stood still since the last tick. */
  void onStall(long nowNanos) {
    long stallNanos = nowNanos - tickedAtNanos;
    for (Caller caller : callers.values()) {
      caller.sinceNanos += stallNanos;
      if (caller.patientUntilNanos - tickedAtNanos > 0) {
        // A wait may have begun since the node woke.
        long leftNanos = Math.min(caller.patientUntilNanos - tickedAtNanos, PATIENCE_NANOS);
        caller.patientUntilNanos = nowNanos + leftNanos;
      }
    }
  }

  void onFailure(PendingCall call) {
    Caller caller = callers.get(call.caller());
    if (caller != null && caller.sent.contains(call.key())) {
      caller.noteFailure(call);
      caller.underWay.remove(call.key());
      caller.unbroken.remove(call.key());
    }
  }

  /** The call's answer is in its caller's mailbox, where no later timer can pass it. */
  void onAnswer(PendingCall call, long nowNanos) {
    Caller caller = callers.get(call.caller());
    if (caller != null) {
      caller.unsent.remove(call.key());
      caller.underWay.remove(call.key());
      caller.unbroken.remove(call.key());
      caller.forgetFailure(call);
      if (caller.sent.remove(call.key())) {
        crowd.onAnswer(nowNanos + PATIENCE_NANOS);
      }
    }
  }

  /** A call may come into memory while an earlier owner's answer to it is being handled. */
  void onHandled(PendingCall call) {
    Caller caller = callers.isEmpty() ? null : callers.get(call.caller());
    if (caller != null) {
      caller.unsent.remove(call.key());
    }
  }

  /** Returns whether a call is inherited, and timers may be waiting for its first attempt. */
  boolean isUnsent(PendingCall call) {
    Caller caller = callers.get(call.caller());
    return caller != null && caller.unsent.containsKey(call.key());
  }

  /** As {@link #isUnsent}, but only for the latest copy of the call to have come into memory. */
  boolean awaitsAttemptOf(PendingCall call) {
    Caller caller = callers.get(call.caller());
    return caller != null && caller.unsent.get(call.key()) == call;
  }

  /** A timer of the object is due. Returns the calls that should now be sent first. */
  List<PendingCall> hasten(ObjectAddress object) {
    Caller caller = callers.get(object);
    if (caller == null || caller.hastened) {
      return List.of();
    }
    caller.hastened = true;
    return List.copyOf(caller.unsent.values());
  }

  boolean isHastened(PendingCall call) {
    Caller caller = callers.get(call.caller());
    return caller != null && caller.hastened && caller.unsent.containsKey(call.key());
  }

  /** Returns whether a timer that is so late must wait for one of the calls that are known here. */
  boolean concern(ObjectAddress object, long lateMillis) {
    Caller caller = callers.get(object);
    return caller != null && (!caller.unsent.isEmpty() || awaitsSent(caller, lateMillis));
  }

  /** Forgets the callers for whom nothing can be gained by waiting. */
  void tick(long nowNanos) {
    tickedAtNanos = nowNanos;
    callers.values().removeIf(it -> !awaitsSent(it, 0) && it.unsent.isEmpty());
    for (Caller caller : callers.values()) {
      if (caller.handedOverAtNanos.isEmpty()) {
        caller.handedOverAtNanos = OptionalLong.of(nowNanos);
      }
    }
    countSent(callers.values().stream().mapToInt(Caller::inCrowd).sum());
  }

  void fence() {
    callers.clear();
    countSent(0);
  }

  private void countSent(int sent) {
    crowd.grow(sent - sentAtLastTick);
    sentAtLastTick = sent;
  }

  private boolean awaitsSent(Caller caller, long lateMillis) {
    long dueAtNanos = tickedAtNanos - TimeUnit.MILLISECONDS.toNanos(lateMillis);
    return !caller.sent.isEmpty()
        && tickedAtNanos - caller.sinceNanos < longestNanos
        && (tickedAtNanos - caller.patientUntilNanos < 0
            || (caller.hasInCrowdSince(dueAtNanos) && crowd.isMoving(tickedAtNanos))
            || (lateMillis < stalls.patienceMillis()
                && (!caller.underWay.isEmpty() || tickedAtNanos - caller.wakingUntilNanos < 0)));
  }
}
