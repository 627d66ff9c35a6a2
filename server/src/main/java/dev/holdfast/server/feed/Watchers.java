package dev.holdfast.server.feed;

import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.serving.feed.Joiner;
import dev.holdfast.runtime.serving.reply.WaitingPlaces;
import dev.holdfast.server.http.Exchange;
import dev.holdfast.server.http.Source;
import dev.holdfast.server.loop.Loop;
import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All who watch feeds through this node, and the places that they share with all others who keep a
 * connection for long: two-way sockets, and clients that wait for a reply. Any thread may use it.
 */
public final class Watchers implements WaitingPlaces, AutoCloseable {
  /**
   * What has happened since the node started.
   *
   * @param skips times that a watcher was passed over, since it had not read its last message
   * @param evictions watchers that were disconnected for not reading
   */
  public record Counters(
      LongAdder messages,
      LongAdder bytes,
      LongAdder wholeViews,
      LongAdder skips,
      LongAdder evictions) {
    Counters() {
      this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
    }
  }

  /** A watch's credentials are checked again after half this time to all of it. */
  private static final Duration RECHECK = Duration.ofMinutes(1);

  private final Counters counters = new Counters();

  /** One whose client has gone keeps its place, and its memory, until its pusher lets go of it. */
  private final AtomicInteger taken = new AtomicInteger();

  private final Tenants<Channel> tenants = new Tenants<>();
  private final int watchersMax;
  private final SocketBudget clients;
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicBoolean hasSentAllAway = new AtomicBoolean();
  private final AtomicInteger dealt = new AtomicInteger();
  private final BiConsumer<Routed.ToFeed, Joiner> relay;
  private final List<Pusher> pushers;

  /** Null if the application has no authenticator. */
  private final @Nullable Rechecker rechecker;

  /**
   * {@code clients} counts their sockets among others, and {@code relay} takes a joiner from any
   * thread.
   */
  public Watchers(
      FeedLimits limits,
      SocketBudget clients,
      Optional<CallerCheck> callerCheck,
      BooleanSupplier isShortOfCpu,
      BiConsumer<Routed.ToFeed, Joiner> relay) {
    this(limits, clients, callerCheck, RECHECK, isShortOfCpu, relay);
  }

  Watchers(
      FeedLimits limits,
      SocketBudget clients,
      Optional<CallerCheck> callerCheck,
      Duration recheck,
      BooleanSupplier isShortOfCpu,
      BiConsumer<Routed.ToFeed, Joiner> relay) {
    rechecker =
        callerCheck.map(it -> new Rechecker(it, recheck, limits.watchersMax())).orElse(null);
    watchersMax = limits.watchersMax();
    this.clients = clients;
    this.relay = relay;
    pushers =
        Stream.generate(() -> new Pusher(new Loop("feed"), limits, counters, taken, isShortOfCpu))
            .limit(limits.threads())
            .toList();
  }

  /** Answers a request to watch a feed. Call it on the exchange's thread. */
  public void accept(Exchange exchange, Routed.ToFeed feed) {
    var request = WatchRequest.of(feed, exchange);
    Handshake.of(exchange)
        .ifPresentOrElse(
            handshake -> exchange.upgrade(channel -> take(channel, handshake, feed, request)),
            () -> exchange.respond(Handshake.REQUIRED));
  }

  public int connected() {
    return taken.get();
  }

  @Override
  public int free() {
    return leavesRoomForCalls() || clients.hasRoomForCall() ? unclaimed() : 0;
  }

  @Override
  public void addWaiting(int change) {
    waiting.addAndGet(change);
  }

  public Counters counters() {
    return counters;
  }

  @Override
  public void close() {
    if (rechecker != null) {
      rechecker.close();
    }
    sendAllAway();
    pushers.forEach(Pusher::close);
  }

  /**
   * Closes every WebSocket with 1001, and waits a second for that, once. A thread that is told to
   * stop would close its channels before it ran the tasks that wait.
   */
  public void sendAllAway() {
    if (!hasSentAllAway.getAndSet(true)) {
      var open = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
      open.addAll(tenants.all());
      open.forEach(it -> Revocable.end(it, WebSocketCloseStatus.ENDPOINT_UNAVAILABLE));
      open.newCloseFuture().awaitUninterruptibly(1, TimeUnit.SECONDS);
    }
  }

  /** Or Netty would log a warning for each client that hangs up while it waits to be admitted. */
  @ChannelHandler.Sharable
  private static final class CloseOnError extends ChannelInboundHandlerAdapter {
    static final CloseOnError INSTANCE = new CloseOnError();

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  /**
   * Gives a WebSocket of either kind a place, and has its credentials checked from time to time. If
   * there is no place, this refuses it and returns false.
   */
  public boolean admit(Channel channel, Handshake handshake, WatchRequest request) {
    channel.pipeline().addLast(CloseOnError.INSTANCE);
    String peer = channel.remoteAddress() instanceof InetSocketAddress it ? it.getHostString() : "";
    if (!claim(channel, Source.of(peer, request.header(Source.HEADER)))) {
      pushers.forEach(Pusher::onCrowded);
      handshake.refuse(channel, Problems.OVERLOADED);
      return false;
    }
    channel.closeFuture().addListener(_ -> tenants.remove(channel));
    if (rechecker != null) {
      rechecker.add(channel, request);
    }
    return true;
  }

  /** A leaver's place is the newcomer's at once, or its holder would be back for it first. */
  private synchronized boolean claim(Channel channel, Source origin) {
    if (unclaimed() <= 0 || connected() >= watchersMax || !leavesRoomForCalls()) {
      Optional<Channel> leaver = tenants.makeWayFor(origin);
      if (leaver.isEmpty()) {
        return false;
      }
      Revocable.end(leaver.get(), WebSocketCloseStatus.TRY_AGAIN_LATER);
    }
    taken.incrementAndGet();
    tenants.add(channel, origin);
    return true;
  }

  /** Frees the place of a socket that was admitted, and is no watcher's. */
  public void release() {
    taken.decrementAndGet();
  }

  /**
   * Of the connections that WebSockets must leave, waiting clients may take half, so that a full
   * audience ends no wait. The other half is always for requests.
   */
  private int unclaimed() {
    return (watchersMax + clients.max()) / 2 - connected() - waiting.get();
  }

  private boolean leavesRoomForCalls() {
    return clients.hasRoomForWatcher(clients.taken() - connected() - waiting.get());
  }

  private void take(
      Channel channel, Handshake handshake, Routed.ToFeed feed, WatchRequest request) {
    if (!admit(channel, handshake, request)) {
      return;
    }
    Pusher pusher = pushers.get(Math.floorMod(dealt.getAndIncrement(), pushers.size()));
    channel
        .deregister()
        .addListener(_ -> pusher.adopt(channel, handshake, joiner -> relay.accept(feed, joiner)));
  }
}
