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

  /** How many connections it keeps, whether they are open or being opened. */
  int size;

  /** Whether the last news of a connection was that it is ready for a call. */
  boolean answering;

  Line(List<URI> nodes) {
    this.nodes = nodes;
  }

  @Nullable Connection take() {
    var connection = idle.poll();
    while (connection != null && !connection.isOpen()) connection = idle.poll();
    return connection;
  }
}
