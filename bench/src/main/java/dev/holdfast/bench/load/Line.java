package dev.holdfast.bench.load;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connections that are as good as each other, and the calls that wait for one. The nodes are used
 * in turn, which spreads requests evenly and by itself steers them past one that is dead or silent.
 *
 * <p>Of a node's connections, the one that was freed last goes first. One that has rested is out of
 * every cache, and has cost both kernels a timer and a packet to acknowledge its last answer.
 */
final class Line {
  final List<URI> nodes;

  /** The buyers' patience bounds it. */
  final ArrayDeque<Call> waiting = new ArrayDeque<>();

  private final Map<URI, ArrayDeque<Connection>> idleByNode = new HashMap<>();
  private int turn;

  /** How many connections it keeps, whether they are open or being opened. */
  int size;

  /** Whether the last news of a connection was good. For browsers, only a refused one is bad. */
  boolean answering;

  Line(List<URI> nodes) {
    this.nodes = nodes;
  }

  void giveBack(Connection connection) {
    idleTo(connection.node()).add(connection);
  }

  void forget(Connection connection) {
    idleTo(connection.node()).remove(connection);
  }

  @Nullable Connection take(HealthChecks checks) {
    for (int tried = 0; tried < nodes.size(); tried++) {
      turn = (turn + 1) % nodes.size();
      var idle = idleTo(nodes.get(turn));
      if (idle.isEmpty() || checks.shuns(nodes.get(turn))) continue;
      for (var connection = idle.pollLast(); connection != null; connection = idle.pollLast()) {
        if (connection.isOpen()) return connection;
      }
    }
    return null;
  }

  private ArrayDeque<Connection> idleTo(URI node) {
    return idleByNode.computeIfAbsent(node, _ -> new ArrayDeque<>());
  }
}
