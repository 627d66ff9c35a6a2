package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.holdfast.server.loop.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens connections to one endpoint for one pool: name, socket, TLS, and then the protocol. */
final class Dialer {
  /**
   * Short, because the resolver keeps a cache of its own. This one saves a thread for each dial.
   */
  private static final long LOOKUP_LIFE_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * Probes and time-outs rely on one look at a socket reading all that has come, and with HTTP/2
   * that may be thousands of answers. So many buffers hold more than its window lets a server send.
   */
  private static final int READS_PER_LOOK_MAX = 1024;

  /** A handshake takes several round trips, so it may need longer than an answer does. */
  private static final long SLOW_DIAL_NANOS_MAX = Duration.ofSeconds(10).toNanos();

  /** A channel that has closed may no longer know its own. */
  private static final AttributeKey<InetAddress> ADDRESS = AttributeKey.valueOf("dialed address");

  private final CallEndpoint endpoint;
  private final long timeoutNanos;
  private final EventLoop thread;
  private final Stalls stalls;
  private final Resolver resolver;
  private final OutsideTls tls;
  private @Nullable Future<Lookup> lookup;
  private long lookedUpNanos;
  private @Nullable InetAddress preferred;
  private int dialsBeside;

  /** How long the last dial took, or had taken when it failed. The next may take twice that. */
  private long lastDialNanos;

  /** Finds a host's addresses. It may block. */
  interface Resolver {
    InetAddress[] resolve(String host) throws IOException;
  }

  /** All that it takes blocking to find out. */
  private record Lookup(List<InetAddress> addresses, @Nullable SslContext tls) {
    InetAddress orFirst(@Nullable InetAddress address) {
      return address != null && addresses.contains(address) ? address : addresses.getFirst();
    }

    InetAddress after(InetAddress address) {
      return addresses.get((addresses.indexOf(address) + 1) % addresses.size());
    }

    /** Takes the other addresses in turn. With no other, a new connection may still fare better. */
    InetAddress beside(InetAddress address, int turn) {
      List<InetAddress> others = addresses.stream().filter(it -> !it.equals(address)).toList();
      return others.isEmpty() ? address : others.get(Math.floorMod(turn, others.size()));
    }
  }

  Dialer(
      CallEndpoint endpoint,
      Duration timeout,
      EventLoop thread,
      Stalls stalls,
      Resolver resolver,
      OutsideTls tls) {
    this.endpoint = endpoint;
    this.timeoutNanos = timeout.toNanos();
    this.thread = thread;
    this.stalls = stalls;
    this.resolver = resolver;
    this.tls = tls;
  }

  static InetAddress addressOf(CallConnection connection) {
    return connection.channel().attr(ADDRESS).get();
  }

  /** Until it has seen one, whether to expect that a connection carries many calls at once. */
  boolean mayMultiplex() {
    return endpoint.scheme() != CallEndpoint.Scheme.HTTP;
  }

  /** The connection will tell {@code onRoom} whenever one of its calls has made room. */
  Future<CallConnection> dial(Consumer<CallConnection> onRoom) {
    long withinNanos = Math.max(timeoutNanos, Math.min(2 * lastDialNanos, SLOW_DIAL_NANOS_MAX));
    long beganAtNanos = System.nanoTime();
    return dial(found -> found.orFirst(preferred), withinNanos, onRoom)
        .addListener(_ -> lastDialNanos = System.nanoTime() - beganAtNanos);
  }

  /** Dials another of the name's addresses, which changes nothing for later dials. */
  Future<CallConnection> dialBeside(InetAddress address, long withinNanos) {
    int turn = dialsBeside++;
    return dial(found -> found.beside(address, turn), withinNanos, _ -> {});
  }

  /** Tells where the name points now, or no address if the look-up fails. */
  void findAddresses(Consumer<List<InetAddress>> done) {
    Future<Lookup> found = lookUp();
    found.addListener(_ -> done.accept(found.isSuccess() ? found.getNow().addresses() : List.of()));
  }

  /** Has later dials go to this address, for as long as the name has it and they succeed. */
  void prefer(InetAddress address) {
    preferred = address;
  }

  private Future<CallConnection> dial(
      Function<Lookup, InetAddress> choice, long withinNanos, Consumer<CallConnection> onRoom) {
    Promise<CallConnection> opened = thread.newPromise();
    Runnable giveUp =
        () -> opened.tryFailure(new IOException("timed out connecting to " + endpoint.authority()));
    var timer = thread.schedule(giveUp, withinNanos, NANOSECONDS);
    opened.addListener(_ -> timer.cancel(false));
    Future<Lookup> found = lookUp();
    found.addListener(_ -> {
      if (!found.isSuccess()) {
        opened.tryFailure(found.cause());
      } else if (!opened.isDone()) {
        connect(found.getNow(), choice.apply(found.getNow()), onRoom, opened);
      }
    });
    return opened;
  }

  private Future<Lookup> lookUp() {
    long now = System.nanoTime();
    if (lookup == null || (lookup.isDone() && now - lookedUpNanos > LOOKUP_LIFE_NANOS)) {
      Promise<Lookup> next = thread.newPromise();
      Thread.ofPlatform().name("call-lookup").daemon().start(() -> lookUp(next));
      lookup = next;
      lookedUpNanos = now;
    }
    return lookup;
  }

  private void lookUp(Promise<Lookup> result) {
    try {
      SslContext context = endpoint.scheme() == CallEndpoint.Scheme.HTTPS ? tls.context() : null;
      List<InetAddress> addresses =
          Stream.of(resolver.resolve(endpoint.host())).distinct().toList();
      report(() -> result.setSuccess(new Lookup(addresses, context)));
    } catch (IOException | RuntimeException e) {
      report(() -> result.setFailure(e));
    }
  }

  private void report(Runnable outcome) {
    try {
      thread.execute(outcome);
    } catch (RejectedExecutionException _) {
      // The node has stopped meanwhile. Netty would log that as an error.
    }
  }

  private void connect(
      Lookup found,
      InetAddress address,
      Consumer<CallConnection> onRoom,
      Promise<CallConnection> opened) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(thread)
            .channel(Transport.client())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(READS_PER_LOOK_MAX))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(new InetSocketAddress(address, endpoint.port()));
    Channel channel = connecting.channel();
    channel.attr(ADDRESS).set(address);
    connecting.addListener(_ -> {
      if (connecting.isSuccess()) {
        greet(channel, found.tls(), onRoom, opened);
      } else {
        opened.tryFailure(connecting.cause());
      }
    });
    opened.addListener(_ -> {
      if (!opened.isSuccess()) {
        // The next dial tries the host's next address, however many failed at this one.
        if (address.equals(found.orFirst(preferred))) {
          preferred = found.after(address);
        }
        if (channel.isOpen()) {
          channel.close();
        }
      }
    });
  }

  private void greet(
      Channel channel,
      @Nullable SslContext context,
      Consumer<CallConnection> onRoom,
      Promise<CallConnection> opened) {
    channel
        .closeFuture()
        .addListener(_ -> {
          if (!opened.isDone()) {
            opened.tryFailure(new IOException("the connection closed during its handshake"));
          }
        });
    if (context == null) {
      speak(endpoint.scheme() == CallEndpoint.Scheme.H2C, channel, onRoom, opened);
      return;
    }
    SslHandler handshake = context.newHandler(channel.alloc(), endpoint.host(), endpoint.port());
    handshake.setHandshakeTimeoutMillis(0);
    channel.pipeline().addLast(handshake, new Negotiation(onRoom, opened));
    handshake
        .handshakeFuture()
        .addListener(done -> {
          if (!done.isSuccess()) {
            opened.tryFailure(done.cause());
          }
        });
  }

  private void speak(
      boolean http2,
      Channel channel,
      Consumer<CallConnection> onRoom,
      Promise<CallConnection> opened) {
    // A call that is overdue on a shared connection may have to wait for the others to end.
    CallSockets.limitDelivery(channel, http2 ? 2 * timeoutNanos : timeoutNanos);
    if (http2) {
      var _ =
          new Http2Connection(
              channel, endpoint, stalls, () -> CallSockets.lostPackets(channel), onRoom, opened);
    } else {
      opened.trySuccess(new Http1Connection(channel, endpoint, onRoom));
    }
  }

  private final class Negotiation extends ApplicationProtocolNegotiationHandler {
    private final Consumer<CallConnection> onRoom;
    private final Promise<CallConnection> opened;

    Negotiation(Consumer<CallConnection> onRoom, Promise<CallConnection> opened) {
      super(ApplicationProtocolNames.HTTP_1_1);
      this.onRoom = onRoom;
      this.opened = opened;
    }

    @Override
    protected void configurePipeline(ChannelHandlerContext context, String protocol) {
      speak(protocol.equals(ApplicationProtocolNames.HTTP_2), context.channel(), onRoom, opened);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      opened.tryFailure(cause);
    }
  }
}
