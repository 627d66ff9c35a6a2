package dev.holdfast.server.loop;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes on the connections that a listening channel accepts. */
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Logger log = LoggerFactory.getLogger(Acceptor.class);
  private static final long REST_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop loop;
  private final Consumer<SocketChannel> recipient;

  Acceptor(Loop loop, Consumer<SocketChannel> recipient) {
    this.loop = loop;
    this.recipient = recipient;
  }

  /** A dead node that still seemed to accept would keep those who turn to it waiting. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    Tripwire.set(context.channel());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var channel = (SocketChannel) accepted;
    channel.config().setTcpNoDelay(true);
    recipient.accept(channel);
  }

  /** Descriptors have run out, most likely. Trying again at once would only spin. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    log.warn("Cannot accept on {}: {}", context.channel().localAddress(), cause.toString());
    context.channel().config().setAutoRead(false);
    loop.after(REST_NANOS, () -> context.channel().config().setAutoRead(true));
  }
}
