package dev.holdfast.server.socket;

import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.serving.socket.SocketClient;
import dev.holdfast.runtime.serving.socket.SocketInlet;
import dev.holdfast.server.feed.Handshake;
import dev.holdfast.server.feed.WatchRequest;
import dev.holdfast.server.feed.Watchers;
import dev.holdfast.server.http.Exchange;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.HeapBudget;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Takes over the connections that upgrade to a WebSocket. Any thread may use it. */
public final class SocketServer implements AutoCloseable {
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private final Loop nodeLoop;
  private final BiFunction<Routed.ToSocket, SocketClient, SocketInlet> node;
  private final Watchers watchers;
  private final long threadBytesMax;

  /** Each is started by its first socket, so an application with none pays for none. */
  private final List<SocketThread> threads = new ArrayList<>();

  private int dealt;

  /**
   * @param node opens a socket, on {@code nodeLoop}
   * @param watchers serves feeds, and has the places that both kinds of WebSocket share
   */
  public SocketServer(
      Loop nodeLoop,
      BiFunction<Routed.ToSocket, SocketClient, SocketInlet> node,
      Watchers watchers,
      HeapBudget heap) {
    this.nodeLoop = nodeLoop;
    this.node = node;
    this.watchers = watchers;
    threadBytesMax = heap.bytes(HeapBudget.Share.HTTP) / THREADS;
  }

  /** Answers a request for either kind of WebSocket. Call it on the exchange's thread. */
  public void upgrade(Exchange exchange, Routed.Upgrade route) {
    switch (route) {
      case Routed.ToFeed feed -> watchers.accept(exchange, feed);
      case Routed.ToSocket socket -> {
        var request = WatchRequest.of(socket, exchange);
        Handshake.of(exchange)
            .ifPresentOrElse(
                handshake -> exchange.upgrade(channel -> take(channel, handshake, socket, request)),
                () -> exchange.respond(Handshake.REQUIRED));
      }
    }
  }

  @Override
  public void close() {
    watchers
        .sendAllAway(); // Those have the places of both kinds, and these threads must still run.
    synchronized (this) {
      threads.forEach(SocketThread::close);
    }
  }

  private void take(
      Channel channel, Handshake handshake, Routed.ToSocket route, WatchRequest request) {
    if (watchers.admit(channel, handshake, request)) {
      channel.closeFuture().addListener(_ -> watchers.release());
      SocketThread thread = nextThread();
      var connection = new SocketConnection(thread, channel, handshake);
      channel.deregister().addListener(_ -> thread.adopt(connection, it -> node.apply(route, it)));
    }
  }

  private synchronized SocketThread nextThread() {
    if (threads.size() < THREADS) {
      threads.add(new SocketThread(nodeLoop, threadBytesMax));
    }
    dealt = (dealt + 1) % THREADS;
    return threads.get(Math.floorMod(dealt - 1, THREADS));
  }
}
