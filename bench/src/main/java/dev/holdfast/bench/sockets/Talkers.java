package dev.holdfast.bench.sockets;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One thread's share of the sockets. A few of them talk far more than the rest. */
final class Talkers {
  static final String OBJECT = "hot";

  private static final int MESSAGE_BYTES = 64;
  private static final int HANDSHAKES_AT_ONCE = 200;
  private static final long TICK_MICROS = 250;

  /** A message that leaves later than this shows that the generator is short of CPU. */
  private static final long LATE_NANOS = 3_000_000;

  private final EventLoop loop;
  private final List<URI> nodes;
  private final int count;
  private final int writePercent;
  private final List<Talker> talkers = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private final Histogram micros = new Histogram(3);
  private final Map<Long, Long> worstMicrosBySecond = new HashMap<>();
  private long timedFromNanos;
  private long sent;
  private long echoed;
  private long wrong;
  private long late;

  /** What the thread has seen. Only messages after the warm-up are timed, but all are checked. */
  record Result(
      Histogram micros,
      Map<Long, Long> worstMicrosBySecond,
      long wrong,
      long unanswered,
      long closed,
      long late) {}

  Talkers(EventLoop loop, List<URI> nodes, int count, int writePercent) {
    this.loop = loop;
    this.nodes = nodes;
    this.count = count;
    this.writePercent = writePercent;
  }

  /** Returns once every socket is open. */
  void connect() throws IOException {
    while (talkers.size() < count) {
      List<Talker> wave =
          IntStream.range(talkers.size(), Math.min(count, talkers.size() + HANDSHAKES_AT_ONCE))
              .mapToObj(i -> new Talker(nodes.get(i % nodes.size())))
              .toList();
      if (!wave.stream().allMatch(it -> it.opened.join())) {
        throw new IOException("a socket could not be opened");
      }
      talkers.addAll(wave);
    }
  }

  /** Sends on schedule, whether or not earlier messages have come back. */
  void talk(double perSecond, long beginNanos, long timedNanos, long endNanos) {
    Runnable tick =
        () -> {
          timedFromNanos = timedNanos;
          long untilNanos = Math.min(System.nanoTime(), endNanos);
          for (long due;
              (due = beginNanos + (long) (sent * 1e9 / perSecond)) < untilNanos;
              sent++) {
            late += due >= timedNanos && untilNanos - due > LATE_NANOS ? 1 : 0;
            double draw = random.nextDouble();
            talkers.get((int) (draw * draw * count)).send(due);
          }
        };
    var _ = loop.scheduleAtFixedRate(tick, 0, TICK_MICROS, TimeUnit.MICROSECONDS);
  }

  Result finish(Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    Result result;
    do {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      result = CompletableFuture.supplyAsync(this::result, loop).join();
    } while (result.unanswered > 0 && result.closed == 0 && System.nanoTime() < deadline);
    return result;
  }

  private Result result() {
    long closed = talkers.stream().filter(it -> !it.channel.isOpen()).count();
    return new Result(
        micros.copy(), Map.copyOf(worstMicrosBySecond), wrong, sent - echoed, closed, late);
  }

  private final class Talker extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();
    private final Channel channel;
    private int said;
    private int heard;

    Talker(URI node) {
      var config =
          WebSocketClientProtocolConfig.newBuilder()
              .webSocketUri("ws://" + node.getAuthority() + "/echoes/" + OBJECT)
              .build();
      channel =
          new Bootstrap()
              .group(loop)
              .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel fresh) {
                      fresh
                          .pipeline()
                          .addLast(
                              new HttpClientCodec(),
                              new HttpObjectAggregator(4096),
                              new WebSocketClientProtocolHandler(config),
                              Talker.this);
                    }
                  })
              .connect(node.getHost(), node.getPort())
              .channel();
      channel.closeFuture().addListener(_ -> opened.complete(false));
    }

    void send(long dueNanos) {
      ByteBuf message = channel.alloc().buffer(MESSAGE_BYTES);
      message.writeBoolean(random.nextInt(100) < writePercent).writeInt(++said).writeLong(dueNanos);
      message.writeZero(MESSAGE_BYTES - message.readableBytes());
      channel.writeAndFlush(new BinaryWebSocketFrame(message), channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
      ByteBuf message = frame.content();
      boolean isWhole = message.readableBytes() == MESSAGE_BYTES;
      int number = message.skipBytes(1).readInt();
      long dueNanos = message.readLong();
      wrong += isWhole && number == heard + 1 ? 0 : 1;
      heard = number;
      echoed++;
      if (dueNanos - timedFromNanos >= 0) {
        long waitedMicros = (System.nanoTime() - dueNanos) / 1000;
        micros.recordValue(waitedMicros);
        worstMicrosBySecond.merge(
            (dueNanos - timedFromNanos) / 1_000_000_000, waitedMicros, Math::max);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
        opened.complete(true);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
