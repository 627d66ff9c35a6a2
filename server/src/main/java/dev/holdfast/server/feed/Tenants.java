package dev.holdfast.server.feed;

import dev.holdfast.server.http.Source;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Who has the places for WebSockets. The older half of the connections keep theirs, so a stranger
 * with many addresses cannot push out a crowd that comes through one proxy. The newer half is
 * shared out on a full node: the address that has most gives a place up for one that has far fewer,
 * and so do the clients behind one address. Any thread may use it.
 *
 * @param <T> a connection
 */
final class Tenants<T> {
  /** So many are never too many, unless they are over half of all. */
  private static final int FEW = 2;

  private final Comparator<Holder> bySize =
      Comparator.<Holder>comparingInt(it -> -it.places).thenComparingLong(it -> -it.serial);
  private final Map<T, Holder> clients = new HashMap<>();
  private final SequencedSet<T> older = new LinkedHashSet<>();
  private final SequencedSet<T> newer = new LinkedHashSet<>();
  private long holdersMade;
  private final Holder node = new Holder("", null);

  synchronized void add(T connection, Source source) {
    Holder client = node.part(source.peer()).part(source.client());
    clients.put(connection, client);
    newer.add(connection);
    client.newerConnections.add(connection);
    client.count(1);
    keepHalves();
  }

  synchronized void remove(T connection) {
    Holder client = clients.remove(connection);
    if (client != null) {
      older.remove(connection);
      newer.remove(connection);
      client.newerConnections.remove(connection);
      client.count(-1);
      keepHalves();
    }
  }

  /** Removes and returns the connection that must make way for a newcomer, if any must. */
  synchronized Optional<T> makeWayFor(Source newcomer) {
    Optional<T> leaver =
        node.partThatYieldsTo(newcomer.peer())
            .map(peer -> peer.largestFirst.getFirst())
            .or(() ->
                Optional.ofNullable(node.parts.get(newcomer.peer()))
                    .flatMap(peer -> peer.partThatYieldsTo(newcomer.client())))
            .map(client -> client.newerConnections.getLast());
    leaver.ifPresent(this::remove);
    return leaver;
  }

  synchronized List<T> all() {
    return List.copyOf(clients.keySet());
  }

  private int half() {
    return Math.ceilDiv(clients.size(), 2);
  }

  private void keepHalves() {
    if (older.size() < half()) {
      older.add(newer.removeFirst());
      Holder client = Objects.requireNonNull(clients.get(older.getLast()));
      client.newerConnections.removeFirst();
      client.count(0);
    } else if (older.size() > half()) {
      newer.addFirst(older.removeLast());
      Holder client = Objects.requireNonNull(clients.get(newer.getFirst()));
      client.newerConnections.addFirst(newer.getFirst());
      client.count(0);
    }
  }

  /** The node, one of its peers, or one of a peer's clients. */
  private final class Holder {
    private final long serial = holdersMade++;
    private final String name;
    private final @Nullable Holder whole;
    private final Map<String, Holder> parts = HashMap.newHashMap(1);

    /** The parts that have a place in the newer half. */
    private final NavigableSet<Holder> largestFirst = new TreeSet<>(bySize);

    /** Only a client has any. */
    private final SequencedSet<T> newerConnections = LinkedHashSet.newLinkedHashSet(1);

    private int places;

    Holder(String name, @Nullable Holder whole) {
      this.name = name;
      this.whole = whole;
    }

    Holder part(String itsName) {
      return parts.computeIfAbsent(itsName, _ -> new Holder(itsName, this));
    }

    /** Call it after each change of its connections. */
    void count(int more) {
      if (whole == null) {
        return;
      }
      whole.largestFirst.remove(this);
      places += more;
      if (places == 0) {
        whole.parts.remove(name);
      } else if (!newerConnections.isEmpty() || !largestFirst.isEmpty()) {
        whole.largestFirst.add(this);
      }
      whole.count(more);
    }

    /** The margin keeps two holders of about one size from closing each other's in turn. */
    Optional<Holder> partThatYieldsTo(String asker) {
      Holder own = parts.get(asker);
      int fairMax = Math.min(half(), FEW + (own == null ? 0 : 2 * own.places));
      return largestFirst.stream()
          .findFirst()
          .filter(it -> it.places > fairMax && !it.name.equals(asker));
    }
  }
}
