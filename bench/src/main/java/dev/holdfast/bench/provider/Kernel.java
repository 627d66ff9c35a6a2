package dev.holdfast.bench.provider;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.holdfast.bench.wire.BodyBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What Linux knows of calls that have come and that the provider has yet to read. One that is short
 * of CPU can be seconds behind, and the audit must not blame the cluster for that. Elsewhere,
 * nothing is known. For a channel's own thread.
 */
final class Kernel {
  /** The kernel counts in ticks, which are at most this long. */
  private static final long TICK_MILLIS = 10;

  private static final int ADDRESS_BYTES = 26;
  private static final int CALL_BYTES_MAX = 4096;

  private Kernel() {}

  /** Returns a time for which all that a connection has received has been here. */
  static long quietMicros(Channel connection) {
    try {
      return connection instanceof EpollSocketChannel it
          ? Math.max(0, it.tcpInfo().lastDataRecv() - TICK_MILLIS) * 1000
          : 0;
    } catch (ChannelException closed) {
      return 0;
    }
  }

  /** Closes the connections that wait to be accepted, and shows each to {@code witness} first. */
  static void dropWaiting(Channel listener, Consumer<Channel> witness) {
    if (listener instanceof EpollServerSocketChannel it && it.fd() instanceof Socket socket) {
      try {
        var address = new byte[ADDRESS_BYTES];
        for (int fd = socket.accept(address); fd >= 0; fd = socket.accept(address)) {
          var connection = new EpollSocketChannel(fd);
          witness.accept(connection);
          connection.config().setSoLinger(0); // The reset that closing the listener would send.
          connection.fd().close();
        }
      } catch (IOException outOfFiles) {
        // The rest go unseen, which can only count against the cluster.
      }
    }
  }

  /** Takes the body of a whole charge in HTTP/1.1, if one lies unread in a connection. */
  static Optional<BodyBuffer> takeCharge(Channel connection) {
    var bytes = ByteBuffer.allocateDirect(CALL_BYTES_MAX);
    try {
      bytes.limit(
          connection instanceof EpollSocketChannel it && it.isOpen()
              ? Math.max(0, it.fd().read(bytes, 0, CALL_BYTES_MAX))
              : 0);
    } catch (IOException reset) {
      return Optional.empty();
    }
    String[] parts = US_ASCII.decode(bytes).toString().split("\r\n\r\n", 2);
    if (!parts[0].contains("/charges HTTP/1.1") || parts.length < 2 || !parts[1].endsWith("}")) {
      return Optional.empty();
    }
    var body = new BodyBuffer();
    body.append(Unpooled.wrappedBuffer(parts[1].getBytes(US_ASCII)));
    return Optional.of(body);
  }
}
