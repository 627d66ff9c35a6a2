package dev.holdfast.server.http;

import dev.holdfast.host.security.Tls;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.loop.Transport;
import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 server with keep-alive and pipelining, whose every resource has a bound.
 *
 * <p>Connections begin on the server's own threads. If it is given a loop to share, those that are
 * in repeated use move there, for as long as that has {@linkplain LoopRoom room}.
 */
public final class HttpServer implements AutoCloseable {
  /** So many connections beyond the limit are told why; any more are just closed. */
  private static final int TURNED_AWAY_MAX = 64;

  /** Half a request or half a TLS record keeps the whole buffer that it was read into. */
  private static final RecvByteBufAllocator READ_BUFFERS =
      new AdaptiveRecvByteBufAllocator(64, 2 << 10, 16 << 10).maxMessagesPerRead(16);

  /**
   * Nothing is passed on or answered before a burst ends. In a surge thousands of sockets are ready
   * at once, and an overloaded object would stand idle while they were read.
   */
  private static final int SOCKETS_PER_BURST_MAX = 64;

  private static final Duration DRAIN_POLL = Duration.ofMillis(10);
  private static final Duration LAST_ANSWERS_TIMEOUT = Duration.ofMillis(500);

  private final List<HttpThread> threads = new ArrayList<>();
  private final List<HttpThread> threadsAndShared = new ArrayList<>();
  private final @Nullable HttpThread shared;
  private final LoopRoom room;
  private final AtomicInteger connections = new AtomicInteger();
  private final SocketBudget sockets;
  private final Tls tls;
  private final Channel listener;
  private final Crew crew;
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
    this(name, address, tls, threadCount, null, limits, services);
  }

  /**
   * Starts to listen.
   *
   * @param sharedLoop also gets a service, which must then never block. Its owner closes it.
   */
  public HttpServer(
      String name,
      InetSocketAddress address,
      Tls tls,
      int threadCount,
      @Nullable Loop sharedLoop,
      HttpLimits limits,
      Function<Loop, Service> services)
      throws IOException {
    sockets = limits.sockets();
    this.tls = tls;
    crew = new Crew(threadCount, System.nanoTime());
    room = new LoopRoom(crew::cores, System.nanoTime());
    long bytesEach = limits.heldBytesMax() / (threadCount + (sharedLoop == null ? 0 : 1));
    BiFunction<Loop, LoadGauge, HttpThread> threadOn =
        (loop, gauge) ->
            new HttpThread(
                loop, limits, new MemoryBudget(bytesEach), services, gauge, this::homeOf);
    for (int i = 0; i < threadCount; i++) {
      threads.add(threadOn.apply(new Loop(name, SOCKETS_PER_BURST_MAX), crew));
    }
    threadsAndShared.addAll(threads);
    shared = sharedLoop == null ? null : threadOn.apply(sharedLoop, room);
    if (shared != null) {
      threadsAndShared.addFirst(
          shared); // While it drains, connections still move from it to the others.
    }
    try {
      listener = Transport.listen(threads.getFirst().loop(), address, this::accept);
    } catch (IOException failure) {
      threads.forEach(thread -> thread.loop().close());
      throw failure;
    }
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** How many connections are open, upgraded ones included. */
  public int connections() {
    return connections.get();
  }

  /**
   * Stops accepting, and waits up to {@code timeout} for the requests in hand to be answered. Those
   * that are left get 503, and a moment more for that to reach their clients.
   */
  public void drain(Duration timeout) throws InterruptedException {
    listener.close().awaitUninterruptibly();
    if (!awaitDrained(timeout)) {
      threadsAndShared.forEach(thread -> thread.loop().execute(thread::giveUp));
      awaitDrained(LAST_ANSWERS_TIMEOUT);
    }
  }

  @Override
  public void close() {
    threads.forEach(thread -> thread.loop().close());
  }

  private boolean awaitDrained(Duration timeout) throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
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
    for (HttpThread thread : threadsAndShared) {
      drained &= thread.loop().ask(thread::drain).join();
    }
    return drained;
  }

  private HttpThread homeOf(HttpConnection connection) {
    return shared != null
            && connection.isEstablished()
            && !connection.isHeldBack()
            && !room.isFull()
        ? shared
        : ownThreadFor(connection.serial());
  }

  private HttpThread ownThreadFor(int serial) {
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
    acceptUpTo(channel.parent(), TURNED_AWAY_MAX - excess);
    int serial = accepted++;
    HttpThread home = ownThreadFor(serial);
    connections.incrementAndGet();
    if (excess > 0) {
      findRoom(channel, serial, home, threadsAndShared.indexOf(home), threadsAndShared.size());
    } else {
      home.loop().execute(() -> open(channel, serial, home, true));
    }
  }

  /**
   * In a flood the listener has its turn only once all ready connections have had theirs. It then
   * takes all that wait, as far as there is room, or newcomers would get neither answer nor
   * refusal.
   */
  private static void acceptUpTo(Channel listener, int places) {
    listener
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(Math.clamp(places, 1, Transport.BACKLOG));
  }

  /** Asks one thread after another to close an idle connection in favour of a new one. */
  private void findRoom(
      SocketChannel channel, int serial, HttpThread home, int index, int threadsLeft) {
    HttpThread thread = threadsAndShared.get(index % threadsAndShared.size());
    thread
        .loop()
        .execute(() -> {
          boolean hasRoom = thread.makeRoom() || sockets.excess() <= 0;
          if (hasRoom || threadsLeft == 1) {
            home.loop().execute(() -> open(channel, serial, home, hasRoom));
          } else {
            findRoom(channel, serial, home, index + 1, threadsLeft - 1);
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
