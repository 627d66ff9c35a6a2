package dev.holdfast.faults.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** The I/O threads that all outside parties share. */
final class Loops {
  static final int MESSAGE_BYTES_MAX = 64 << 20;
  static final EventLoopGroup GROUP =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8),
          new DefaultThreadFactory("outside", true),
          NioIoHandler.newFactory());

  private Loops() {}

  static Bootstrap client() {
    return new Bootstrap()
        .group(GROUP)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 5000);
  }
}
