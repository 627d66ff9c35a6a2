package dev.holdfast.coordinator.ensemble;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.apache.zookeeper.server.NettyServerCnxnFactory;

/**
 * Bounds the handshakes under way on the port that nodes use, by closing one of them. ZooKeeper's
 * own bound is never switched on for a port like this, and would refuse the newest.
 */
@ChannelHandler.Sharable
final class ClientPort extends ChannelInboundHandlerAdapter {
  /** More than on the members' ports, since all nodes connect at once after an election. */
  static final int UNDER_WAY_MAX = 512;

  private final UnderWay<Channel> underWay;
  private final Acquaintances known;

  private ClientPort(Acquaintances known) {
    this.known = known;
    underWay = new UnderWay<>(UNDER_WAY_MAX, known, Channel::close);
  }

  static void installIn(NettyServerCnxnFactory factory, Acquaintances known) {
    var port = new ClientPort(known);
    var bootstrap = (ServerBootstrap) Internals.read(factory, "bootstrap");
    bootstrap.handler(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext listener, Object accepted) {
            ((Channel) accepted).pipeline().addLast(port);
            listener.fireChannelRead(accepted);
          }
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    InetAddress from = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    underWay.enter(channel, from);
    channel
        .pipeline()
        .get(SslHandler.class)
        .handshakeFuture()
        .addListener(handshake -> {
          underWay.leave(channel);
          if (handshake.isSuccess()) {
            known.add(from);
          }
        });
    context.fireChannelActive();
  }
}
