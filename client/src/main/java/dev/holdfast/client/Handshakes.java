package dev.holdfast.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the TLS handshakes that are under way with each node. An attempt that times out loses its
 * connection. If all those of a stall made new ones at once, no handshake would end in time, and
 * each would be thrown away and begun again, for as long as calls kept coming.
 *
 * <p>The JDK does not say whether an attempt will find a spare connection, so each takes a turn,
 * which ends as its request begins to leave. On a spare connection that is at once. No turn lasts
 * until the answer, or the calls to one stuck shard would hold up all others.
 */
final class Handshakes {
  static final int AT_ONCE = 16;

  private final Map<URI, Line> linesByNode = new ConcurrentHashMap<>();
  private final AtomicLong tickets = new AtomicLong();

  /** It may be ended more than once, by any thread. */
  interface Turn {
    void end();
  }

  /** Returns null if no turn came in time. */
  @Nullable Turn awaitTurn(URI node, Duration time) throws InterruptedException {
    return awaitTurn(node, time, newTicket());
  }

  /** The lowest ticket goes first, so one who returns with it keeps its place, at any node. */
  @Nullable Turn awaitTurn(URI node, Duration time, long ticket) throws InterruptedException {
    if (!node.getScheme().equals("https")) {
      return () -> {};
    }
    Line line = lineAt(node);
    var called = new CountDownLatch(1);
    line.join(ticket, called);
    boolean hasTurn = false;
    try {
      hasTurn = called.await(time.toNanos(), TimeUnit.NANOSECONDS);
    } finally {
      if (!hasTurn) {
        line.leave(ticket);
      }
    }
    return hasTurn ? () -> line.leave(ticket) : null;
  }

  /** It is good for one turn. */
  long newTicket() {
    return tickets.incrementAndGet();
  }

  int waitingAt(URI node) {
    return lineAt(node).length();
  }

  private Line lineAt(URI node) {
    return linesByNode.computeIfAbsent(node, unused -> new Line());
  }

  private static final class Line {
    private final TreeMap<Long, CountDownLatch> waiting = new TreeMap<>();
    private final Set<Long> served = new HashSet<>();

    synchronized void join(long ticket, CountDownLatch called) {
      waiting.put(ticket, called);
      callNext();
    }

    synchronized void leave(long ticket) {
      waiting.remove(ticket);
      served.remove(ticket);
      callNext();
    }

    synchronized int length() {
      return waiting.size();
    }

    private void callNext() {
      if (served.size() < AT_ONCE && !waiting.isEmpty()) {
        var first = waiting.pollFirstEntry();
        served.add(first.getKey());
        first.getValue().countDown();
      }
    }
  }
}
