package dev.holdfast.server.http;

import org.jspecify.annotations.Nullable;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Transport;
import dev.holdfast.server.process.SocketBudget;
import dev.holdfast.server.security.Tls;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** An HTTP/1.1 server with keep-alive and pipelining, whose every resource has a bound. */
public final class HttpServer implements AutoCloseable {
  /** So many connections beyond the limit are told why; any more are just closed. */
  private static final int TURNED_AWAY_MAX = 64;

  /** Half a request or half a TLS record keeps the whole buffer that it was read into. */
  private static final RecvByteBufAllocator READ_BUFFERS =
      new AdaptiveRecvByteBufAllocator(64, 2 << 10, 16 << 10).maxMessagesPerRead(16);

  private static final Duration DRAIN_POLL = Duration.ofMillis(10);
  private static final Duration LAST_ANSWERS_PATIENCE = Duration.ofMillis(500);

  private final List<HttpThread> threads = new ArrayList<>();
  private final AtomicInteger connections = new AtomicInteger();
  private final SocketBudget sockets;
  private final Tls tls;
  private final Channel listener;
  private final Crew crew;
  private volatile @Nullable HttpThread shared;
  private int accepted;

  /**
   * Starts to listen.
   *
   * @param services makes the service for each of the server's threads
   */
  public HttpServer(
      String name,
      InetSocketAddress address,
      Tls tls,
      int threadCount,
      HttpLimits limits,
      Function<Loop, Service> services)
      throws IOException {
    sockets = limits.sockets();
    this.tls = tls;
    crew = new Crew(threadCount, System.nanoTime());
    for (int i = 0; i < threadCount; i++) {
      var budget = new MemoryBudget(limits.heldBytesMax() / threadCount);
      threads.add(new HttpThread(new Loop(name), limits, budget, services, crew, this::homeOf));
    }
    try {
      listener = Transport.listen(threads.getFirst().loop(), address, this::accept);
    } catch (IOException failure) {
      threads.forEach(thread -> thread.loop().close());
      throw failure;
    }
  }

  public void share(Loop loop, HttpLimits limits, Function<Loop, Service> services) {
    var budget = new MemoryBudget(limits.heldBytesMax() / threads.size());
    var thread = new HttpThread(loop, limits, budget, services, crew, this::homeOf);
    thread.shared = true;
    shared = thread;
  }

  private HttpThread homeOf(HttpConnection connection) {
    return shared != null && connection.isEstablished() && crew.loopHasRoom() ? shared : homeOf(connection.serial());
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** How many connections are open, upgraded ones included. */
  public int connections() {
    return connections.get();
  }

  /**
   * Stops accepting, and waits up to {@code patience} for the requests in hand to be answered.
   * Those that are left get 503, and a moment more for that to reach their clients.
   */
  public void drain(Duration patience) throws InterruptedException {
    listener.close().awaitUninterruptibly();
    if (!awaitDrained(patience)) {
      threads.forEach(thread -> thread.loop().execute(thread::giveUp));
      awaitDrained(LAST_ANSWERS_PATIENCE);
    }
  }

  @Override
  public void close() {
    threads.forEach(thread -> thread.loop().close());
  }

  private boolean awaitDrained(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!askAllToDrain()) {
      if (System.nanoTime() - deadline >= 0) {
        return false;
      }
      Thread.sleep(DRAIN_POLL);
    }
    return true;
  }

  private boolean askAllToDrain() {
    boolean drained = true;
    for (HttpThread thread : threads) {
      drained &= thread.loop().ask(thread::drain).join();
    }
    return drained;
  }

  private HttpThread homeOf(int serial) {
    return threads.get(crew.threadFor(serial));
  }

  /** Deals new connections out to the threads in turn. It runs on the first of them. */
  private void accept(SocketChannel channel) {
    int excess = sockets.take();
    if (excess > TURNED_AWAY_MAX) {
      // Here and now, or descriptors would run out while the channel waited for a busy thread.
      channel.unsafe().closeForcibly();
      sockets.giveBack();
      return;
    }
    int serial = accepted++;
    HttpThread home = homeOf(serial);
    connections.incrementAndGet();
    if (excess > 0) {
      findRoom(channel, serial, threads.indexOf(home), threads.size());
    } else {
      home.loop().execute(() -> open(channel, serial, home, true));
    }
  }

  /** Asks one thread after another to close an idle connection in favour of a new one. */
  private void findRoom(SocketChannel channel, int serial, int index, int threadsLeft) {
    HttpThread thread = threads.get(index % threads.size());
    thread
        .loop()
        .execute(() -> {
          boolean hasRoom = thread.makeRoom() || sockets.excess() <= 0;
          if (hasRoom || threadsLeft == 1) {
            open(channel, serial, thread, hasRoom);
          } else {
            findRoom(channel, serial, index + 1, threadsLeft - 1);
          }
        });
  }

  private void open(SocketChannel channel, int serial, HttpThread thread, boolean hasRoom) {
    channel.config().setRecvByteBufAllocator(READ_BUFFERS);
    thread.loop().eventLoop().register(channel);
    channel
        .closeFuture()
        .addListener(_ -> {
          connections.decrementAndGet();
          sockets.giveBack();
        });
    if (!channel.isActive()) {
      channel.close();
      return;
    }
    tls.protect(channel);
    HttpConnection connection = thread.adopt(channel, serial);
    if (!hasRoom) {
      connection.refuse(Problems.OVERLOADED);
    }
  }
}
