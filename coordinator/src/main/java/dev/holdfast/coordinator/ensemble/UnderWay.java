package dev.holdfast.coordinator.ensemble;

import java.net.InetAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The unfinished handshakes of one port. At the bound, the address that has most gives up its
 * oldest, so a flood pushes out its own and not a member's. Half of the places are safe for {@link
 * Acquaintances}, however many addresses a flood has. Any thread may use it.
 */
final class UnderWay<T> {
  private final int max;
  private final Acquaintances known;
  private final Consumer<T> abort;

  /** The oldest first. */
  private final Map<T, InetAddress> handshakes = new LinkedHashMap<>();

  private final Map<InetAddress, Integer> counts = new HashMap<>();

  UnderWay(int max, Acquaintances known, Consumer<T> abort) {
    this.known = known;
    this.max = max;
    this.abort = abort;
  }

  synchronized void enter(T handshake, InetAddress from) {
    if (handshakes.size() == max) {
      T oldest = oldestOfTheBusiest();
      leave(oldest);
      abort.accept(oldest);
    }
    handshakes.put(handshake, from);
    counts.merge(from, 1, Integer::sum);
  }

  synchronized void leave(T handshake) {
    InetAddress from = handshakes.remove(handshake);
    if (from != null) {
      counts.computeIfPresent(from, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private T oldestOfTheBusiest() {
    var liable = new HashMap<>(counts);
    liable.keySet().removeIf(known::contains);
    if (2 * liable.values().stream().mapToInt(it -> it).sum() < max) {
      liable.putAll(counts);
    }
    Integer most = Collections.max(liable.values());
    return handshakes.entrySet().stream()
        .filter(it -> most.equals(liable.get(it.getValue())))
        .findFirst()
        .orElseThrow()
        .getKey();
  }
}
