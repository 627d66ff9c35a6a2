package dev.holdfast.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.host.security.Tls;
import dev.holdfast.server.http.HttpAnswer.Persistence;
import dev.holdfast.server.loop.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import java.util.function.Consumer;

/**
 * The socket under an {@link HttpConnection}. Its two directions end apart, since a client may stop
 * writing and still await its answers.
 */
final class ClientSocket {
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);

  /** Linux's state of a socket whose peer has acknowledged the end of its output. */
  private static final int TCP_FIN_WAIT2 = 5;

  private final SocketChannel channel;
  private final ChannelHandler connection;
  private ChannelHandler reader;

  ClientSocket(SocketChannel channel, ChannelHandler reader, ChannelHandler connection) {
    this.channel = channel;
    this.reader = reader;
    this.connection = connection;
  }

  void open(Valve valve) {
    channel.config().setAllowHalfClosure(true);
    channel.pipeline().addFirst(valve).addLast(reader, connection);
  }

  void replaceReader(ChannelHandler successor) {
    channel.pipeline().replace(reader, null, successor);
    reader = successor;
  }

  String clientAddress() {
    return NetUtil.toAddressString(channel.remoteAddress().getAddress());
  }

  boolean leadsToMember() {
    return Tls.leadsToMember(channel);
  }

  boolean isOpen() {
    return channel.isActive();
  }

  /** False while the client is behind with reading what it has been sent. */
  boolean isWritable() {
    return channel.isWritable();
  }

  /** Netty's epoll transport fails if asked to read a channel whose input has ended. */
  void setReading(boolean reading) {
    if (channel.config().isAutoRead() != reading && !channel.isInputShutdown()) {
      channel.config().setAutoRead(reading);
    }
  }

  void inviteBody() {
    channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
  }

  /**
   * Nothing leaves before {@link #flush}. After the {@code last} answer, the client is to close.
   */
  ChannelFuture write(Exchange exchange, HttpAnswer answer, boolean last) {
    Persistence persistence = Persistence.IMPLIED;
    if (last) {
      persistence = Persistence.CLOSE;
    } else if (!exchange.head().protocolVersion().isKeepAliveDefault()) {
      persistence = Persistence.KEEP_ALIVE;
    }
    return channel.write(answer.encode(channel.alloc(), persistence, exchange.isHead()));
  }

  void flush() {
    channel.flush();
  }

  ChannelFuture leaveThread() {
    return channel.deregister();
  }

  void joinThread(Loop loop) {
    if (channel.isInputShutdown()) {
      channel.config().setAutoRead(false);
    }
    loop.eventLoop().register(channel);
  }

  /**
   * Gives it to another protocol, as {@link Exchange#upgrade} says, unless it is {@code ending}.
   */
  void handTo(Consumer<Channel> successor, boolean ending) {
    channel.flush();
    channel.config().setAutoRead(false).setAllowHalfClosure(false);
    if (ending || !channel.isActive()) {
      channel.close();
      return;
    }
    channel.pipeline().remove(connection).remove(reader).remove(Valve.class);
    successor.accept(channel);
  }

  /**
   * Closing with bytes unread would send a reset, which can destroy the last answer before the
   * client has read it. So this end stops writing, and discards input until the other end closes.
   */
  void hangUp() {
    setReading(true);
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> {
          if (channel.isInputShutdown()) {
            channel.close();
          } else {
            channel.shutdownOutput();
          }
        });
  }

  /**
   * Whether the client's machine has all that came before {@link #hangUp}. Until then, a process
   * that exits leaves it in a buffer which the client's next byte would destroy. Where the kernel
   * does not tell, only the client's closing does.
   */
  boolean hasDeliveredAll() {
    return !channel.isOpen()
        || (channel instanceof EpollSocketChannel linux
            && linux.tcpInfo().state() == TCP_FIN_WAIT2);
  }

  void close() {
    channel.close();
  }

  /** Closes with a reset, so that the kernel does not keep what the client has not read. */
  void abort() {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }
}
