package dev.holdfast.runtime.call;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One outbox's calls that were in {@linkplain Doubts doubt}, and have failed since. Such a call
 * backs off for seconds, in which its service may have recovered. So when a timer of its caller is
 * due, it is sent at once, and the timer waits for that attempt until it is nearly a second late.
 * It holds only calls that are in the window. For the loop only.
 */
final class LastChances {
  private final Dispatcher dispatcher;
  private final Map<ObjectAddress, Caller> callers = new HashMap<>();

  private static final class Caller {
    final Set<PendingCall> calls = new LinkedHashSet<>();
    final Set<PendingCall> awaited = new HashSet<>();

    /** However many timers it has, its calls get no new chance until a while after this. */
    long givenAtNanos;

    /** The chance is for timers that something else had held up, such as a stall. */
    boolean belated;

    Caller(long nowNanos) {
      givenAtNanos = nowNanos;
    }
  }

  LastChances(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  void onBackOff(PendingCall call, long nowNanos) {
    Caller caller = callers.computeIfAbsent(call.caller(), _ -> new Caller(nowNanos));
    caller.calls.add(call);
    caller.awaited.remove(call);
  }

  /** The call has been answered, or has left the window. */
  void remove(PendingCall call) {
    Caller caller = callers.isEmpty() ? null : callers.get(call.caller());
    if (caller != null && caller.calls.remove(call)) {
      caller.awaited.remove(call);
      if (caller.calls.isEmpty()) {
        callers.remove(call.caller());
      }
    }
  }

  /** Gives an object's calls their chance, and returns whether a timer so late must wait for it. */
  boolean give(ObjectAddress object, long lateMillis, long nowNanos) {
    Caller caller = callers.get(object);
    if (caller == null) {
      return false;
    }
    boolean late = lateMillis >= Doubts.PATIENCE_MILLIS;
    long sinceMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - caller.givenAtNanos);
    // A late timer gets a chance only if there has been none since shortly before its time.
    if (sinceMillis >= Doubts.PATIENCE_MILLIS + (late ? lateMillis : 0)) {
      caller.givenAtNanos = nowNanos;
      caller.belated = late;
      caller.awaited.clear();
      // A service that is down, and has a queue, is being asked all the time, stalls apart.
      if (late || !dispatcher.isDown() || !dispatcher.hasQueue()) {
        hasten(caller, nowNanos);
      }
    }
    return !caller.awaited.isEmpty()
        && (!late || (caller.belated && nowNanos - caller.givenAtNanos < Doubts.PATIENCE_NANOS));
  }

  private void hasten(Caller caller, long nowNanos) {
    for (PendingCall call : caller.calls) {
      if (!call.isUnderWay()) {
        dispatcher.hasten(call);
        caller.awaited.add(call);
      } else if (nowNanos - call.attemptedAtNanos() < Doubts.PATIENCE_NANOS) {
        caller.awaited.add(call);
      }
    }
  }
}
