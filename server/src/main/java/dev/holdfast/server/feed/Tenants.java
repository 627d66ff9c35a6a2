package dev.holdfast.server.feed;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Who has the places for WebSockets. On a full node, whoever has over half of them gives one up for
 * anybody else. So nobody can keep them all, and yet one proxy may fill a node. Any thread may use
 * it.
 *
 * @param <T> a connection
 */
final class Tenants<T> {
  /**
   * Where a connection comes from.
   *
   * @param peer the address that it comes from, which cannot be forged
   * @param client whom the peer says that it forwards, or ""
   */
  record Origin(String peer, String client) {}

  private final Map<T, Origin> origins = new HashMap<>();
  private final Holdings<String> byPeer = new Holdings<>();
  private final Holdings<Origin> byClient = new Holdings<>();

  synchronized void add(T connection, Origin origin) {
    origins.put(connection, origin);
    byPeer.add(origin.peer, connection);
    byClient.add(origin, connection);
  }

  synchronized void remove(T connection) {
    Origin origin = origins.remove(connection);
    if (origin != null) {
      byPeer.remove(origin.peer, connection);
      byClient.remove(origin, connection);
    }
  }

  /** Removes and returns the connection that must make way for a newcomer, if any must. */
  synchronized Optional<T> makeWayFor(Origin newcomer) {
    Optional<T> leaver = byClient.excess(newcomer).or(() -> byPeer.excess(newcomer.peer));
    leaver.ifPresent(this::remove);
    return leaver;
  }

  synchronized List<T> all() {
    return List.copyOf(origins.keySet());
  }

  private final class Holdings<K> {
    private final Map<K, SequencedSet<T>> held = new HashMap<>();
    private Map.Entry<Optional<K>, SequencedSet<T>> largest =
        Map.entry(Optional.empty(), new LinkedHashSet<>());

    void add(K holder, T connection) {
      SequencedSet<T> its = held.computeIfAbsent(holder, _ -> new LinkedHashSet<>());
      its.add(connection);
      if (its.size() > largest.getValue().size()) {
        largest = Map.entry(Optional.of(holder), its);
      }
    }

    void remove(K holder, T connection) {
      held.computeIfPresent(
          holder, (_, its) -> its.remove(connection) && its.isEmpty() ? null : its);
    }

    /** Returns the newest connection of whoever has over half, unless that is {@code asker}. */
    Optional<T> excess(K asker) {
      SequencedSet<T> its = largest.getValue();
      return its.size() > Math.ceilDiv(origins.size(), 2)
              && !largest.getKey().equals(Optional.of(asker))
          ? Optional.of(its.getLast())
          : Optional.empty();
    }
  }
}
