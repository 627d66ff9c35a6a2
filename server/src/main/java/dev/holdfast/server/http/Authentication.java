package dev.holdfast.server.http;

import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.sandbox.HelperThread;
import dev.holdfast.server.loop.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Asks the application who is calling, for one HTTP thread, so that an authenticator that blocks or
 * spins costs its request and not the thread. A burst's requests share one trip to the {@link
 * HelperThread}, and keep their order, unless some must use the {@link SideDoor}.
 */
final class Authentication {
  /**
   * A request that has waited this long is refused unasked. It is less than the time limit, so that
   * a burst of slow requests costs one stall and one thread, and not one for each request.
   */
  private static final long WAIT_NANOS_MAX = Duration.ofSeconds(1).toNanos();

  /** This outlasts one stuck call and the rest after it. */
  private static final long ASIDE_NANOS_MAX = Duration.ofSeconds(4).toNanos();

  private static final Routed.Refused BUSY =
      new Routed.Refused(Problems.overloaded(Refusal.AUTHENTICATOR_BUSY));

  private final Loop loop;
  private final CallerCheck callerCheck;
  private final SideDoor sideDoor;
  private final BiConsumer<Exchange, Routed> next;

  // Bounded by the server's budget, to which every exchange is charged until it is answered.
  private final Queue<Caller> waiting = new ArrayDeque<>();
  private boolean scheduled;

  private final class Caller implements SideDoor.Visitor {
    final Exchange exchange;
    final Routed routed;
    final Source source;
    final long arrivedAtNanos = System.nanoTime();

    Caller(Exchange exchange, Routed routed) {
      this.exchange = exchange;
      this.routed = routed;
      source = exchange.source();
    }

    @Override
    public Source source() {
      return source;
    }

    @Override
    public boolean leavesIfLate() {
      boolean isLate = hasWaited(ASIDE_NANOS_MAX);
      if (isLate) {
        loop.execute(() -> exchange.respond(BUSY.response()));
      }
      return isLate || exchange.isAbandoned();
    }

    @Override
    public Routed ask() {
      return hasWaited(ASIDE_NANOS_MAX)
          ? BUSY
          : callerCheck.admit(routed, exchange.method(), exchange.target(), exchange::joinedHeader);
    }

    @Override
    public void conclude(Verdicts.Trip trip, int index) {
      loop.execute(() -> take(trip, index, exchange));
    }

    boolean hasWaited(long nanos) {
      return System.nanoTime() - arrivedAtNanos >= nanos;
    }
  }

  Authentication(
      Loop loop, CallerCheck callerCheck, SideDoor sideDoor, BiConsumer<Exchange, Routed> next) {
    this.loop = loop;
    this.callerCheck = sideDoor.regulars.observing(callerCheck);
    this.sideDoor = sideDoor;
    this.next = next;
  }

  void add(Exchange exchange, Routed routed) {
    waiting.add(new Caller(exchange, routed));
    schedule();
  }

  private void schedule() {
    if (!scheduled && !waiting.isEmpty()) {
      scheduled = true;
      loop.execute(this::runBatch);
    }
  }

  private void runBatch() {
    // Such an exchange has lost its method and headers, and must not be judged by what is left.
    waiting.removeIf(caller -> caller.exchange.isAbandoned());
    while (!waiting.isEmpty() && waiting.element().hasWaited(WAIT_NANOS_MAX)) {
      waiting.remove().exchange.respond(BUSY.response());
    }
    if (sideDoor.isInUse()) {
      var aside = new ArrayList<Caller>();
      waiting.removeIf(caller -> !sideDoor.regulars.contains(caller.exchange) && aside.add(caller));
      sideDoor.addAll(aside);
    }
    if (!waiting.isEmpty()) {
      askHere();
    }
    scheduled = false;
    schedule();
  }

  private void askHere() {
    Verdicts.Trip trip = Verdicts.tripFor(waiting.stream(), Caller::ask);
    for (int i = 0; i < trip.verdicts().size(); i++) {
      Caller caller = waiting.remove();
      if (trip.endsWith(i) && trip.heldUpOthers()) {
        sideDoor.onHeldUp(caller.source);
      }
      take(trip, i, caller.exchange);
    }
  }

  private void take(Verdicts.Trip trip, int index, Exchange exchange) {
    Routed verdict = trip.verdicts().get(index);
    if (trip.endsWith(index) && trip.heldUpOthers()) {
      sideDoor.regulars.remove(exchange);
    } else if (!exchange.isAbandoned()
        && !(verdict instanceof Routed.Refused || verdict instanceof Routed.Asset)) {
      sideDoor.regulars.add(exchange);
    }
    if (!trip.endsWith(index) || trip.settled().isDone()) {
      passOn(exchange, verdict);
    } else {
      var _ = trip.settled().thenRunAsync(() -> passOn(exchange, verdict), loop);
    }
  }

  private void passOn(Exchange exchange, Routed verdict) {
    if (verdict instanceof Routed.Refused refused) {
      exchange.respond(refused.response());
    } else if (!exchange.isAbandoned()) {
      HttpThread.serve(it -> next.accept(it, verdict), exchange);
    }
  }
}
