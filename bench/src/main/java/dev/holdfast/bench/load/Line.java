package dev.holdfast.bench.load;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connections that are as good as each other, and the calls that wait for one. They are used in
 * turn, which spreads requests evenly and by itself steers them past a node that is dead or silent.
 */
final class Line {
  final List<URI> nodes;

  /** The buyers' patience bounds it. */
  final ArrayDeque<Call> waiting = new ArrayDeque<>();

  final ArrayDeque<Connection> idle = new ArrayDeque<>();

  private final ArrayDeque<Connection> shunned = new ArrayDeque<>();

  /** How many connections it keeps, whether they are open or being opened. */
  int size;

  /** Whether the last news of a connection was that it is ready for a call. */
  boolean answering;

  Line(List<URI> nodes) {
    this.nodes = nodes;
  }

  @Nullable Connection take(HealthChecks checks) {
    for (var connection = idle.poll(); connection != null; connection = idle.poll()) {
      if (!connection.isOpen()) continue;
      if (!checks.shuns(connection.node())) return connection;
      shunned.add(connection);
    }
    return null;
  }

  /** Gives the connections to nodes that were busy another chance. */
  void reconsider() {
    idle.addAll(shunned);
    shunned.clear();
  }
}
