package dev.holdfast.bench.load;

import dev.holdfast.bench.wire.Web;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Asks each node whether it has time to spare, as a load balancer would. Any thread may ask. */
final class HealthChecks implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final Set<URI> busy = ConcurrentHashMap.newKeySet();
  private final List<Thread> checkers;

  HealthChecks(Map<URI, URI> adminsByNode) {
    checkers =
        adminsByNode.entrySet().stream()
            .map(node -> Thread.ofVirtual().start(() -> check(node.getKey(), node.getValue())))
            .toList();
  }

  /** If most nodes are busy, shunning them would only swamp the rest. */
  boolean shuns(URI node) {
    return busy.contains(node) && 2 * busy.size() < checkers.size();
  }

  @Override
  public void close() {
    checkers.forEach(Thread::interrupt);
  }

  private void check(URI node, URI admin) {
    try {
      while (true) {
        if (Web.text(admin, "/health/spare").isPresent()) busy.remove(node);
        else busy.add(node);
        Thread.sleep(PERIOD);
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }
}
