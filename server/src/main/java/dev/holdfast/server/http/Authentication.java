package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Doorkeeper;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.Refusal;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.turn.HelperThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Asks the application who is calling, for one HTTP thread, so that an authenticator that blocks or
 * spins costs its request and not the thread. A burst's requests share one trip to the {@link
 * HelperThread}, and keep their order.
 */
final class Authentication {
  /**
   * A request that has waited this long is refused unasked. It is less than the time limit, so that
   * a burst of slow requests costs one stall and one thread, and not one for each request.
   */
  private static final long WAIT_NANOS_MAX = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final Doorkeeper doorkeeper;
  private final BiConsumer<Exchange, Routed> next;

  /** Bounded by the server's budget, to which every exchange is charged until it is answered. */
  private final Queue<Caller> waiting = new ArrayDeque<>();

  private boolean scheduled;

  private record Caller(Exchange exchange, Routed routed, long arrivedAtNanos) {}

  Authentication(Loop loop, Doorkeeper doorkeeper, BiConsumer<Exchange, Routed> next) {
    this.loop = loop;
    this.doorkeeper = doorkeeper;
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
    // Such an exchange has lost its method and headers, and must not be judged by what is left.
    waiting.removeIf(caller -> caller.exchange.isAbandoned());
    refuseOverdue();
    if (!waiting.isEmpty()) {
      askAboutOldest();
    }
    scheduled = false;
    schedule();
  }

  private void refuseOverdue() {
    long now = System.nanoTime();
    while (!waiting.isEmpty() && now - waiting.element().arrivedAtNanos >= WAIT_NANOS_MAX) {
      waiting.remove().exchange.respond(Problems.overloaded(Refusal.AUTHENTICATOR_BUSY));
    }
  }

  private void askAboutOldest() {
    Verdicts.Trip trip = Verdicts.tripFor(waiting.stream(), this::ask);
    for (Iterator<Routed> verdicts = trip.verdicts().iterator(); verdicts.hasNext(); ) {
      Routed verdict = verdicts.next();
      Exchange exchange = waiting.remove().exchange;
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
    } else {
      HttpThread.serve(it -> next.accept(it, verdict), exchange);
    }
  }

  private Routed ask(Caller caller) {
    Exchange request = caller.exchange;
    return doorkeeper.admit(
        caller.routed, request.method(), request.target(), request::joinedHeader);
  }
}
