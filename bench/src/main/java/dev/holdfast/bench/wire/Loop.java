package dev.holdfast.bench.wire;

import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.record.Recorder;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One network thread, and the recorder that belongs to it. */
public final class Loop implements AutoCloseable {
  private final EventLoopGroup group;
  private final EventLoop thread;
  private final Recorder recorder;

  public Loop(String name, Plan plan) {
    this(name, plan, DefaultSelectStrategyFactory.INSTANCE);
  }

  public Loop(String name, Plan plan, SelectStrategyFactory waiting) {
    var io =
        Epoll.isAvailable()
            ? EpollIoHandler.newFactory(0, waiting)
            : NioIoHandler.newFactory(SelectorProvider.provider(), waiting);
    this.group = new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name, true), io);
    this.thread = group.next();
    this.recorder = new Recorder(plan);
    // A thread's first buffer clears megabytes of fresh memory, which must not delay a request.
    thread.execute(() -> ByteBufAllocator.DEFAULT.ioBuffer().release());
  }

  public EventLoop thread() {
    return thread;
  }

  public Recorder recorder() {
    return recorder;
  }

  /** Runs something on this loop, from outside it, and waits for the result. */
  public <T> T ask(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, thread).join();
  }

  /** Closing resets the connection, so that a run leaves no ports tied up for the next. */
  public Bootstrap client() {
    return new Bootstrap()
        .group(thread)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.SO_LINGER, 0)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 5000);
  }

  /** Several loops may listen on one address if this is so; the kernel then shares the work. */
  public static boolean canSharePort() {
    return Epoll.isAvailable();
  }

  public InetSocketAddress listen(InetSocketAddress address, Consumer<Channel> onConnection) {
    return (InetSocketAddress) bind(address, onConnection).localAddress();
  }

  /** Returns the listening channel. Not for the loop's thread. */
  public Channel bind(InetSocketAddress address, Consumer<Channel> onConnection) {
    var server =
        new ServerBootstrap()
            .group(thread)
            .channel(canSharePort() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, 4096)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(initializer(onConnection));
    if (canSharePort()) server.option(EpollChannelOption.SO_REUSEPORT, true);
    return server.bind(address).syncUninterruptibly().channel();
  }

  public static ChannelHandler initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
