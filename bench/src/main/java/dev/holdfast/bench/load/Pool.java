package dev.holdfast.bench.load;

import dev.holdfast.bench.wire.BodyBuffer;
import dev.holdfast.bench.wire.Loop;
import dev.holdfast.bench.wire.Trust;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One lane's connections, as many to each node. They are used in turn, which spreads requests
 * evenly over the nodes and by itself steers them past a node that is dead or silent.
 */
final class Pool {
  private static final int RECONNECT_MILLIS = 250;

  /** Hears what becomes of calls. */
  interface Listener {
    void answered(Call call, URI node, int status, BodyBuffer body);

    void lost(Call call, URI node);

    void connectionFree();
  }

  private final Loop loop;
  private final Listener listener;
  private final Set<Connection> open = new HashSet<>();
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();

  Pool(Loop loop, Listener listener) {
    this.loop = loop;
    this.listener = listener;
  }

  /** Opens the connections, and waits until each has been tried once. Not for the loop's thread. */
  void open(List<URI> nodes, int connections) {
    for (int round = 0; round < Math.ceilDiv(connections, nodes.size()); round++) {
      var tries = nodes.stream().map(node -> loop.ask(() -> connect(node, false))).toList();
      tries.forEach(ChannelFuture::awaitUninterruptibly);
    }
    if (loop.ask(open::isEmpty))
      throw new IllegalStateException("cannot connect to any of " + nodes);
  }

  @Nullable Connection take() {
    var connection = idle.poll();
    while (connection != null && !connection.isOpen()) connection = idle.poll();
    return connection;
  }

  void closeThoseWaitingSince(long micros) {
    // Netty tells of a closed channel in a later task, so the set does not change under this loop.
    for (var connection : open) connection.closeIfWaitingSince(micros);
  }

  void answered(Connection connection, Call call, int status, BodyBuffer body) {
    listener.answered(call, connection.node(), status, body);
  }

  void release(Connection connection) {
    idle.add(connection);
    listener.connectionFree();
  }

  void closed(Connection connection, @Nullable Call call) {
    open.remove(connection);
    reconnectSoon(connection.node());
    if (call != null) listener.lost(call, connection.node());
  }

  private ChannelFuture connect(URI node, boolean suspect) {
    var decoder = new HttpResponseDecoder(new HttpDecoderConfig().setValidateHeaders(false));
    var connecting =
        loop.client().handler(Trust.protect(node, decoder)).connect(node.getHost(), node.getPort());
    return connecting.addListener(_ -> {
      if (!connecting.isSuccess()) {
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
    loop.thread().schedule(() -> connect(node, true), delay, TimeUnit.MILLISECONDS);
  }
}
