package dev.holdfast.runtime.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.timer.Precedence;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * One outbox's calls that were in {@linkplain Doubts doubt}, and have failed since. Such a call
 * backs off for seconds, in which its service may have recovered. So a timer of its caller waits,
 * for under a second, until an attempt that began after the timer's time has failed too. Meanwhile
 * the call hardly backs off. It holds only calls that are in the window, or were fetched just now.
 * For the loop only.
 */
final class LastChances {
  /** However many timers wait for a call, it rests for this long after a failure. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(Precedence.BRIEF_MILLIS);

  private static final Comparator<Failure> OLDEST_FIRST =
      (a, b) ->
          a.askedAtNanos == b.askedAtNanos
              ? a.call.key().compareTo(b.call.key())
              : Long.signum(a.askedAtNanos - b.askedAtNanos);

  private final Dispatcher dispatcher;
  private final Stalls stalls;
  private final Map<ObjectAddress, Caller> callers = new HashMap<>();

  /** The service has not answered the call when it was last asked. */
  private record Failure(PendingCall call, long askedAtNanos) {}

  private static final class Caller {
    final Map<PendingCall, Failure> failures = new HashMap<>();
    final TreeSet<Failure> byAge = new TreeSet<>(OLDEST_FIRST);

    /** The calls that have not been hastened since they began to back off, and when that was. */
    final SequencedMap<PendingCall, Long> resting = new LinkedHashMap<>();

    /** This and the next are in {@linkplain Stalls#runningNanos running time}. */
    long lastGivenAtNanos;

    /** Timers that something else had held up, such as a replay, wait until then however late. */
    long patientUntilNanos;

    Caller(long nowNanos) {
      lastGivenAtNanos = nowNanos;
      patientUntilNanos = nowNanos;
    }

    void forget(PendingCall call) {
      Failure failure = failures.remove(call);
      if (failure != null) {
        byAge.remove(failure);
        resting.remove(call);
      }
    }
  }

  LastChances(Dispatcher dispatcher, Stalls stalls) {
    this.stalls = stalls;
    this.dispatcher = dispatcher;
  }

  /** {@code attempted} is false if the call backs off for a reason that is not the service's. */
  void onBackOff(PendingCall call, boolean attempted, long nowNanos) {
    Caller caller = callers.computeIfAbsent(call.caller(), _ -> new Caller(stalls.runningNanos()));
    if (attempted || !caller.failures.containsKey(call)) {
      caller.forget(call);
      var failure = new Failure(call, attempted ? call.attemptedAtNanos() : nowNanos);
      caller.failures.put(call, failure);
      caller.byAge.add(failure);
    }
    caller.resting.putLast(call, nowNanos);
  }

  /** The call has been answered, or has left memory. */
  void remove(PendingCall call) {
    Caller caller = callers.isEmpty() ? null : callers.get(call.caller());
    if (caller != null) {
      caller.forget(call);
      if (caller.failures.isEmpty()) {
        callers.remove(call.caller());
      }
    }
  }

  /** Gives an object's calls their chance, and returns whether a timer so late must wait for it. */
  boolean give(ObjectAddress object, long lateMillis, boolean brief, long nowNanos) {
    Caller caller = callers.get(object);
    if (caller == null) {
      return false;
    }
    long runningNanos = stalls.runningNanos();
    if (runningNanos - caller.lastGivenAtNanos > Stalls.GAP_NANOS) {
      caller.patientUntilNanos = runningNanos + Doubts.PATIENCE_NANOS;
    }
    caller.lastGivenAtNanos = runningNanos;
    long dueAtNanos = nowNanos - MILLISECONDS.toNanos(lateMillis);
    forgetHanging(caller, dueAtNanos - Doubts.PATIENCE_NANOS);
    // An object that ticks quickly would otherwise tick only as often as its calls may be sent.
    long sinceNanos = brief ? dueAtNanos - Doubts.PATIENCE_NANOS : dueAtNanos;
    if (caller.byAge.isEmpty() || caller.byAge.first().askedAtNanos - sinceNanos >= 0) {
      return false;
    }
    hasten(caller, nowNanos - REST_NANOS);
    return lateMillis < stalls.patienceMillis() || runningNanos - caller.patientUntilNanos < 0;
  }

  /** A timer is waiting anyway, so an attempt costs it nothing. */
  void hasten(ObjectAddress object, long nowNanos) {
    Caller caller = callers.get(object);
    if (caller != null) {
      hasten(caller, nowNanos - REST_NANOS);
    }
  }

  /** An attempt that has hung for long is not worth making every timer late. */
  private static void forgetHanging(Caller caller, long beforeNanos) {
    while (!caller.byAge.isEmpty()) {
      PendingCall call = caller.byAge.first().call;
      if (!call.isUnderWay() || call.attemptedAtNanos() - beforeNanos > 0) {
        return;
      }
      caller.forget(call);
    }
  }

  private void hasten(Caller caller, long restingSinceNanos) {
    while (!caller.resting.isEmpty()
        && caller.resting.firstEntry().getValue() - restingSinceNanos <= 0) {
      PendingCall call = caller.resting.pollFirstEntry().getKey();
      if (!call.isUnderWay()) {
        dispatcher.hasten(call);
      }
    }
  }
}
