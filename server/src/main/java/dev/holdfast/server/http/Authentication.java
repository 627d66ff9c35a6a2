package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Doorkeeper;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.turn.HelperThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;

/**
 * Asks the application who is calling, for one HTTP thread, so that an authenticator that blocks or
 * spins costs its request and not the thread. A burst's requests share one trip to the {@link
 * HelperThread}, and keep their order.
 */
final class Authentication {
  /** A batch is cut short after this long, so that the time limit is in effect for each request. */
  private static final long BATCH_NANOS = Duration.ofMillis(5).toNanos();

  private static final int BATCH_MAX = 256;

  private final Loop loop;
  private final Doorkeeper doorkeeper;
  private final BiConsumer<Exchange, Routed> next;

  /** Bounded by the server's budget, to which every exchange is charged until it is answered. */
  private final Queue<Caller> waiting = new ArrayDeque<>();

  private boolean scheduled;

  private record Caller(Exchange exchange, Routed routed) {}

  Authentication(Loop loop, Doorkeeper doorkeeper, BiConsumer<Exchange, Routed> next) {
    this.loop = loop;
    this.doorkeeper = doorkeeper;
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
    List<Caller> batch = waiting.stream().limit(BATCH_MAX).toList();
    var verdicts = new ConcurrentLinkedQueue<Routed>();
    boolean inTime = HelperThread.run(() -> judge(batch, verdicts));
    List<Routed> reached = List.copyOf(verdicts);
    reached.forEach(verdict -> passOn(waiting.remove().exchange, verdict));
    if (!inTime && reached.size() < batch.size()) {
      waiting.remove().exchange.respond(Problems.NODE_FAILED);
    }
    scheduled = false;
    schedule();
  }

  private void passOn(Exchange exchange, Routed verdict) {
    HttpThread.serve(it -> next.accept(it, verdict), exchange);
  }

  private void judge(List<Caller> batch, Queue<Routed> verdicts) {
    long beganAtNanos = System.nanoTime();
    for (Caller caller : batch) {
      Exchange request = caller.exchange;
      verdicts.add(
          doorkeeper.admit(caller.routed, request.method(), request.target(), request::header));
      if (System.nanoTime() - beganAtNanos >= BATCH_NANOS) {
        return;
      }
    }
  }
}
