package dev.holdfast.server.coordinator.ensemble;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.apache.zookeeper.server.NettyServerCnxnFactory;

/**
 * Bounds the handshakes under way on the port that nodes use, by closing the oldest. ZooKeeper's
 * own bound is never switched on for a port like this, and would refuse the newest.
 */
@ChannelHandler.Sharable
final class ClientPort extends ChannelInboundHandlerAdapter {
  /** More than on the members' ports, since all nodes connect at once after an election. */
  static final int UNDER_WAY_MAX = 512;

  private final SequencedSet<Channel> underWay = new LinkedHashSet<>();

  static void installIn(NettyServerCnxnFactory factory) {
    var port = new ClientPort();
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
    enter(channel);
    channel.pipeline().get(SslHandler.class).handshakeFuture().addListener(_ -> leave(channel));
    context.fireChannelActive();
  }

  private synchronized void enter(Channel channel) {
    if (underWay.size() == UNDER_WAY_MAX) {
      underWay.removeFirst().close();
    }
    underWay.add(channel);
  }

  private synchronized void leave(Channel channel) {
    underWay.remove(channel);
  }
}
