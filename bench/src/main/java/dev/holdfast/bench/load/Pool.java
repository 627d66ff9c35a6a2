package dev.holdfast.bench.load;

import dev.holdfast.bench.wire.BodyBuffer;
import dev.holdfast.bench.wire.Loop;
import dev.holdfast.bench.wire.Trust;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.net.URI;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One lane's connections, at first as many to each node. They form one {@link Line}, or one for
 * each node if calls choose their nodes.
 */
final class Pool {
  private static final int RECONNECT_MILLIS = 250;
  private static final int CONNECTIONS_PER_OWNER_MAX = 512;

  /** Hears what becomes of calls. */
  interface Listener {
    void answered(Call call, URI node, int status, BodyBuffer body);

    void lost(Call call, URI node);

    void connectionFree(Line line);

    void connectionRefused(Line line);
  }

  private final Loop loop;
  private final Listener listener;
  private final boolean toOwners;
  private final boolean browsers;
  private final Set<Connection> open = new HashSet<>();
  private final Map<URI, Line> linesByNode = new HashMap<>();
  private final List<Line> lines;

  Pool(Loop loop, List<URI> nodes, boolean toOwners, boolean browsers, Listener listener) {
    this.toOwners = toOwners;
    this.browsers = browsers;
    this.loop = loop;
    this.listener = listener;
    lines =
        toOwners || browsers
            ? nodes.stream().map(node -> new Line(List.of(node))).toList()
            : List.of(new Line(nodes));
    lines.forEach(line -> line.nodes.forEach(node -> linesByNode.put(node, line)));
  }

  /** Opens the connections, and waits until each has been tried once. Not for the loop's thread. */
  void open(List<URI> nodes, int connections) {
    for (int round = 0; round < Math.ceilDiv(connections, nodes.size()); round++) {
      var tries = nodes.stream().map(node -> loop.ask(() -> add(node))).toList();
      tries.forEach(ChannelFuture::awaitUninterruptibly);
    }
    if (loop.ask(open::isEmpty))
      throw new IllegalStateException("cannot connect to any of " + nodes);
  }

  List<Line> lines() {
    return lines;
  }

  Line lineTo(URI node) {
    return Objects.requireNonNull(linesByNode.get(node));
  }

  /** Gives a busy owner's line one more connection. No other line ever grows. */
  void widen(Line line) {
    if (toOwners && lines.size() > 1 && line.answering && line.size < CONNECTIONS_PER_OWNER_MAX) {
      var _ = add(line.nodes.getFirst());
    }
  }

  void closeThoseWaitingSince(long micros) {
    // Netty tells of a closed channel in a later task, so the set does not change under this loop.
    for (var connection : open) connection.closeIfWaitingSince(micros);
  }

  void answered(Connection connection, Call call, int status, BodyBuffer body) {
    listener.answered(call, connection.node(), status, body);
  }

  void release(Connection connection) {
    var line = lineTo(connection.node());
    line.giveBack(connection);
    line.answering = true;
    listener.connectionFree(line);
  }

  void closed(Connection connection, @Nullable Call call) {
    open.remove(connection);
    lineTo(connection.node()).forget(connection);
    if (call != null && browsers) {
      // A browser dials again at once, which is also how it learns that the node is dead.
      if (!loop.thread().isShuttingDown()) connect(connection.node(), false);
    } else {
      if (call != null) lineTo(connection.node()).answering = false;
      reconnectSoon(connection.node());
    }
    if (call != null) listener.lost(call, connection.node());
  }

  private ChannelFuture add(URI node) {
    lineTo(node).size++;
    return connect(node, false);
  }

  private ChannelFuture connect(URI node, boolean suspect) {
    var decoder = new HttpResponseDecoder(new HttpDecoderConfig().setValidateHeaders(false));
    var connecting =
        loop.client().handler(Trust.protect(node, decoder)).connect(node.getHost(), node.getPort());
    return connecting.addListener(_ -> {
      if (!connecting.isSuccess()) {
        // A paused node's queue of connections fills up, and browsers stay with it even so.
        if (!browsers || !(connecting.cause() instanceof ConnectTimeoutException)) {
          lineTo(node).answering = false;
          listener.connectionRefused(lineTo(node));
        }
        reconnectSoon(node);
        return;
      }
      var connection = new Connection(this, connecting.channel(), node);
      connecting.channel().pipeline().addLast(connection);
      open.add(connection);
      if (suspect) connection.probe();
      else release(connection);
    });
  }

  private void reconnectSoon(URI node) {
    if (loop.thread().isShuttingDown()) return;
    int delay = ThreadLocalRandom.current().nextInt(2 * RECONNECT_MILLIS);
    loop.thread().schedule(() -> connect(node, !browsers), delay, TimeUnit.MILLISECONDS);
  }
}
