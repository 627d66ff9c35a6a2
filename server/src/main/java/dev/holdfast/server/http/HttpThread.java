package dev.holdfast.server.http;

import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.server.loop.Loop;
import io.netty.channel.socket.SocketChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread's share of a server's connections. */
final class HttpThread {
  private static final Logger log = LoggerFactory.getLogger(HttpThread.class);
  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();

  /** Not a handler's {@code internal_error}, which clients take as final for all attempts. */
  private static final Response SERVER_FAILED =
      Problems.of(500, "node_error", "The server failed. Its log says why.");

  private final Loop loop;
  private final HttpLimits limits;
  private final MemoryBudget budget;
  private final Service service;
  private final Set<HttpConnection> connections = new HashSet<>();
  private final Queue<HttpConnection> unflushed = new ArrayDeque<>();
  private boolean draining;

  HttpThread(Loop loop, HttpLimits limits, MemoryBudget budget, Function<Loop, Service> services) {
    this.loop = loop;
    this.limits = limits;
    this.budget = budget;
    // Before the service adds a flush of its own: ours can hand it requests that had to wait.
    loop.afterEachBurst(this::flush);
    this.service = services.apply(loop);
    loop.every(TICK_NANOS, this::tick);
  }

  Loop loop() {
    return loop;
  }

  HttpConnection adopt(SocketChannel channel) {
    var connection = new HttpConnection(this, channel, limits, budget);
    connections.add(connection);
    connection.open();
    return connection;
  }

  void forget(HttpConnection connection) {
    connections.remove(connection);
  }

  void serve(Exchange exchange) {
    try {
      service.serve(exchange);
    } catch (RuntimeException unexpected) {
      // A query may hold a caller's credentials.
      String path = exchange.target().split("\\?", -1)[0];
      log.error("Failed to serve {} {}", exchange.method(), path, unexpected);
      exchange.respond(SERVER_FAILED);
    }
  }

  void flushLater(HttpConnection connection) {
    unflushed.add(connection);
  }

  boolean isDraining() {
    return draining;
  }

  /** Makes each connection's next request its last. Returns whether all have been seen off. */
  boolean drain() {
    draining = true;
    return connections.stream().allMatch(HttpConnection::isDone);
  }

  private void flush() {
    for (HttpConnection next = unflushed.poll(); next != null; next = unflushed.poll()) {
      next.flush();
    }
  }

  private void tick() {
    for (HttpConnection connection : List.copyOf(connections)) {
      connection.tick(TICK_NANOS);
    }
  }
}
