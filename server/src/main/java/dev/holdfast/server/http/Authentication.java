package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Doorkeeper;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.turn.HelperThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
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
  private final Doorkeeper doorkeeper;
  private final SideDoor sideDoor;
  private final BiConsumer<Exchange, Routed> next;

  // Bounded by the server's budget, to which every exchange is charged until it is answered.
  private final Queue<Caller> waiting = new ArrayDeque<>();
  private final Deque<Caller> aside = new ArrayDeque<>();

  private boolean scheduled;
  private boolean isAtSideDoor;

  private record Caller(Exchange exchange, Routed routed, long arrivedAtNanos) {
    boolean hasWaited(long nanos) {
      return System.nanoTime() - arrivedAtNanos >= nanos;
    }
  }

  Authentication(
      Loop loop, Doorkeeper doorkeeper, SideDoor sideDoor, BiConsumer<Exchange, Routed> next) {
    this.loop = loop;
    this.doorkeeper = sideDoor.regulars.observing(doorkeeper);
    this.sideDoor = sideDoor;
    this.next = next;
  }

  void add(Exchange exchange, Routed routed) {
    waiting.add(new Caller(exchange, routed, System.nanoTime()));
    schedule();
  }

  private void schedule() {
    if (!scheduled && !waiting.isEmpty()) {
      scheduled = true;
      loop.execute(this::runBatch);
    }
  }

  private void runBatch() {
    prune(waiting, WAIT_NANOS_MAX);
    if (sideDoor.isInUse()) {
      waiting.removeIf(caller -> !sideDoor.regulars.contains(caller.exchange) && aside.add(caller));
      askAside();
    }
    if (!waiting.isEmpty()) {
      conclude(tripFor(waiting), waiting);
    }
    scheduled = false;
    schedule();
  }

  private static void prune(Queue<Caller> callers, long waitNanosMax) {
    // Such an exchange has lost its method and headers, and must not be judged by what is left.
    callers.removeIf(caller -> caller.exchange.isAbandoned());
    while (!callers.isEmpty() && callers.element().hasWaited(waitNanosMax)) {
      callers.remove().exchange.respond(BUSY.response());
    }
  }

  private void askAside() {
    prune(aside, ASIDE_NANOS_MAX);
    if (isAtSideDoor || aside.isEmpty()) {
      return;
    }
    isAtSideDoor = true;
    var party = new ArrayDeque<Caller>();
    while (!aside.isEmpty() && party.size() < Verdicts.BATCH_MAX) {
      party.add(aside.remove());
    }
    sideDoor.afterRest(() -> {
      Verdicts.Trip trip = tripFor(party);
      loop.execute(() -> {
        conclude(trip, party);
        party.reversed().forEach(aside::addFirst);
        isAtSideDoor = false;
        askAside();
      });
    });
  }

  private Verdicts.Trip tripFor(Queue<Caller> callers) {
    Verdicts.Trip trip = Verdicts.tripFor(callers.stream(), this::ask);
    if (trip.heldUpOthers()) {
      sideDoor.onHeldUp();
    }
    return trip;
  }

  private void conclude(Verdicts.Trip trip, Queue<Caller> callers) {
    for (Iterator<Routed> verdicts = trip.verdicts().iterator(); verdicts.hasNext(); ) {
      Routed verdict = verdicts.next();
      Exchange exchange = callers.remove().exchange;
      if (!verdicts.hasNext() && trip.heldUpOthers()) {
        sideDoor.regulars.remove(exchange);
      } else if (!exchange.isAbandoned()
          && !(verdict instanceof Routed.Refused || verdict instanceof Routed.Asset)) {
        sideDoor.regulars.add(exchange);
      }
      if (verdicts.hasNext() || trip.settled().isDone()) {
        passOn(exchange, verdict);
      } else {
        var _ = trip.settled().thenRunAsync(() -> passOn(exchange, verdict), loop);
      }
    }
  }

  private void passOn(Exchange exchange, Routed verdict) {
    if (verdict instanceof Routed.Refused refused) {
      exchange.respond(refused.response());
    } else if (!exchange.isAbandoned()) {
      HttpThread.serve(it -> next.accept(it, verdict), exchange);
    }
  }

  private Routed ask(Caller caller) {
    if (caller.hasWaited(ASIDE_NANOS_MAX)) {
      return BUSY;
    }
    Exchange request = caller.exchange;
    return doorkeeper.admit(
        caller.routed, request.method(), request.target(), request::joinedHeader);
  }
}
