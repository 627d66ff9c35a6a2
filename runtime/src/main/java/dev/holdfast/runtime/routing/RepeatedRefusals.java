package dev.holdfast.runtime.routing;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.runtime.routing.Outcome.Refused;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Delays the refusal of a request that a backlogged object has refused before. Such an object gets
 * no {@link Throttle}, since it must go on answering reads. But each refusal takes one of its
 * turns, so clients that ignore {@code Retry-After} would take the time that it needs to catch up.
 * What waits here still counts against its {@link Route}'s room.
 */
final class RepeatedRefusals {
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Delayed(PendingInvocation invocation, long sinceNanos) {}

  private final Shedder shedder;
  private final BiConsumer<PendingInvocation, Outcome> finish;
  private final ArrayDeque<Delayed> delayed = new ArrayDeque<>(0);

  RepeatedRefusals(Shedder shedder, BiConsumer<PendingInvocation, Outcome> finish) {
    this.shedder = shedder;
    this.finish = finish;
  }

  boolean isEmpty() {
    return delayed.isEmpty();
  }

  /** Returns whether it keeps an invocation that has ended so, to finish it later. */
  boolean delays(PendingInvocation invocation, Outcome outcome, long nowNanos) {
    ObjectRequest request = invocation.request();
    if (!(outcome instanceof Refused(Refusal reason)
        && reason == Refusal.BACKLOGGED
        && Shedder.hasClientsKey(request))) {
      return false;
    } else if (!shedder.wasRefused(request)) {
      shedder.onRefused(request);
      return false;
    }
    delayed.add(new Delayed(invocation, nowNanos));
    return true;
  }

  void drain(long nowNanos) {
    while (!delayed.isEmpty() && nowNanos - delayed.element().sinceNanos >= DELAY_NANOS) {
      PendingInvocation invocation = delayed.remove().invocation;
      finish.accept(invocation, invocation.refusal(Refusal.BACKLOGGED));
    }
  }
}
