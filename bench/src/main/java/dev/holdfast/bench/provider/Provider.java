package dev.holdfast.bench.provider;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.load.Setup;
import dev.holdfast.bench.record.Fact;
import dev.holdfast.bench.record.RunClock;
import dev.holdfast.bench.wire.Fatal;
import dev.holdfast.bench.wire.Loop;
import dev.holdfast.bench.wire.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Listens on one port for both HTTP/1.1 and HTTP/2 without TLS. */
public final class Provider implements AutoCloseable {
  private static final Object GOING_DOWN = new Object();

  private final ProviderSettings settings;
  private final List<Loop> loops = new ArrayList<>();
  private final List<Till> tills = new ArrayList<>();
  private final List<Channel> listeners = new ArrayList<>();
  private final Set<Channel> connections = ConcurrentHashMap.newKeySet();
  private InetSocketAddress address;

  public Provider(
      Setup setup, InetSocketAddress wanted, ProviderSettings settings, @Nullable Referral referral)
      throws IOException {
    // The loops share their port, so another run's provider would go unnoticed, and take calls.
    if (wanted.getPort() != 0) requireFree(wanted);
    this.settings = settings;
    this.address = wanted;
    int threads =
        Loop.canSharePort() ? Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4) : 1;
    var firstAttempts = new FirstAttempts();
    for (int i = 0; i < threads; i++) {
      var loop = new Loop("provider", setup.plan());
      if (setup.client().realTime()) loop.thread().execute(Fatal.guard(Scheduler::overrule));
      loops.add(loop);
      tills.add(new Till(setup, loop, settings, firstAttempts, referral));
    }
    listen();
  }

  /** Goes down and comes back as its settings say. Returns after the last outage. */
  public void runOutages(RunClock clock) throws InterruptedException {
    for (var outage : settings.outages()) {
      clock.sleepUntil(outage.fromMicros());
      for (int i = 0; i < loops.size(); i++) stopListening(listeners.get(i), tills.get(i));
      listeners.clear();
      connections.forEach(it -> it.pipeline().fireUserEventTriggered(GOING_DOWN).close());
      for (int i = 0; i < loops.size(); i++) {
        var till = tills.get(i);
        loops.get(i).thread().execute(() -> till.noteMishap(Fact.Outage::new));
      }
      clock.sleepUntil(outage.toMicros());
      listen();
    }
  }

  private static void stopListening(Channel listener, Till till) {
    Runnable stop =
        () -> {
          Kernel.dropWaiting(listener, till::noteUnread);
          listener.close();
        };
    listener.eventLoop().execute(Fatal.guard(stop));
    listener.closeFuture().syncUninterruptibly();
  }

  private void listen() {
    for (int i = 0; i < loops.size(); i++) {
      var loop = loops.get(i);
      var till = tills.get(i);
      listeners.add(loop.bind(address, channel -> accept(channel, loop, till)));
      address = (InetSocketAddress) listeners.getLast().localAddress();
    }
  }

  private void accept(Channel channel, Loop loop, Till till) {
    if (connections.size() >= settings.connectionsMax()) {
      loop.recorder().findings().count("connections that the provider turned away", 1);
      channel.close();
      till.noteMishap(Fact.TurnedAway::new);
      return;
    }
    connections.add(channel);
    channel.closeFuture().addListener(_ -> connections.remove(channel));
    channel.pipeline().addLast(new ProtocolChooser(till));
  }

  public List<Loop> loops() {
    return loops;
  }

  InetSocketAddress address() {
    return address;
  }

  @Override
  public void close() {
    loops.forEach(Loop::close);
  }

  private static void requireFree(InetSocketAddress address) throws IOException {
    try (var socket = new ServerSocket()) {
      socket.bind(address);
    } catch (IOException e) {
      throw new IOException("the provider cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }

  /** HTTP/2 opens with "PRI", which is no method of HTTP/1.1. */
  private static final class ProtocolChooser extends ByteToMessageDecoder {
    private final Till till;

    ProtocolChooser(Till till) {
      this.till = till;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.readableBytes() < 3) return;
      if (in.toString(in.readerIndex(), 3, US_ASCII).equals("PRI")) {
        context.pipeline().addLast(Http2Counter.handler(till));
      } else {
        var config = new HttpDecoderConfig().setValidateHeaders(false);
        context.pipeline().addLast(new HttpRequestDecoder(config), new Http1Counter(till));
      }
      context.pipeline().addLast(new Closer()).remove(this);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
      if (event == GOING_DOWN) till.noteUnread(context.channel());
      super.userEventTriggered(context, event);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  /** A node that is killed resets its connections, which is no news. */
  private static final class Closer extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) Fatal.exit(cause);
      context.close();
    }
  }
}
