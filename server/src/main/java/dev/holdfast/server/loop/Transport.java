package dev.holdfast.server.loop;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Netty's epoll transport where it loads, and NIO elsewhere. */
public final class Transport {
  /** So many connections may wait to be accepted. */
  public static final int BACKLOG = 4096;

  private static final boolean EPOLL = Epoll.isAvailable();

  private Transport() {}

  /** Daemon threads for sockets. */
  public static EventLoopGroup group(String name, int threads) {
    return new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), io());
  }

  public static Class<? extends SocketChannel> client() {
    return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> server() {
    return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * Binds, and waits for the result.
   *
   * @param acceptor gets each new connection on {@code loop}, and registers it where it likes
   */
  public static Channel listen(
      Loop loop, InetSocketAddress address, Consumer<SocketChannel> acceptor) throws IOException {
    ChannelFuture bound =
        new Bootstrap()
            .group(loop.eventLoop())
            .channel(server())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            // With epoll, Netty would otherwise accept one at a time, whatever it is allowed.
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false))
            .handler(new Acceptor(loop, acceptor))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    return bound.channel();
  }

  static IoHandlerFactory io() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** NIO has no such limit, and takes all that are ready. */
  static IoHandlerFactory io(int socketsPerPollMax) {
    return EPOLL
        ? EpollIoHandler.newFactory(socketsPerPollMax, DefaultSelectStrategyFactory.INSTANCE)
        : io();
  }
}
