package dev.holdfast.client;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private final Map<URI, Semaphore> turnsByNode = new ConcurrentHashMap<>();

  /** It may be ended more than once, by any thread. */
  interface Turn {
    void end();
  }

  /** Returns null if no turn came in time. */
  @Nullable Turn awaitTurn(URI node, Duration time) throws InterruptedException {
    if (!node.getScheme().equals("https")) {
      return () -> {};
    }
    Semaphore turns = turnsByNode.computeIfAbsent(node, _ -> new Semaphore(AT_ONCE, true));
    if (!turns.tryAcquire(time.toNanos(), TimeUnit.NANOSECONDS)) {
      return null;
    }
    var ended = new AtomicBoolean();
    return () -> {
      if (!ended.getAndSet(true)) {
        turns.release();
      }
    };
  }
}
