package dev.holdfast.coordinator.ensemble;

import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;

/**
 * The addresses of the members, and those from which a handshake has lately succeeded. This admits
 * nobody. Any thread may use it.
 */
final class Acquaintances {
  private static final int KEPT_MAX = 16_384;

  private final SequencedSet<InetAddress> latestLast = new LinkedHashSet<>();

  /** A member whose name does not resolve yet becomes known by its first handshake. */
  static Acquaintances of(Ensemble ensemble) {
    var known = new Acquaintances();
    ensemble.ids().stream()
        .map(id -> ensemble.resolve(id, Ensemble.Port.CLIENT).getAddress())
        .filter(Objects::nonNull)
        .forEach(known::add);
    return known;
  }

  synchronized void add(InetAddress address) {
    latestLast.addLast(address);
    if (latestLast.size() > KEPT_MAX) {
      latestLast.removeFirst();
    }
  }

  synchronized boolean contains(InetAddress address) {
    return latestLast.contains(address);
  }
}
