package dev.holdfast.server.call;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * A6: keeps the kernel from delivering a request that the node has given up. After a plain close,
 * it goes on sending what was not acknowledged for minutes.
 */
final class CallSockets {
  /** The node's own time-out must come first: that is silence, and the kernel's would be doubt. */
  private static final long MARGIN_MILLIS = 1000;

  private CallSockets() {}

  /**
   * Has a socket drop its unacknowledged bytes when it is closed, as by the death of the process.
   * In case that is paused, Linux also drops them once they are older than {@code nanos}.
   */
  static void limitDelivery(Channel channel, long nanos) {
    if (channel.isActive()) {
      long millis = TimeUnit.NANOSECONDS.toMillis(nanos) + MARGIN_MILLIS;
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel
          .config()
          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, Math.clamp(millis, 0, Integer.MAX_VALUE));
    }
  }

  /** Returns how many packets a socket has had to send again, or 0 where that is not known. */
  static long lostPackets(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? socket.tcpInfo().totalRetrans()
        : 0;
  }

  /** Closes a socket whose requests have all arrived, without the reset that services log. */
  static void closeGently(Channel channel) {
    if (channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, -1);
    }
    channel.close();
  }

  /**
   * Closes a socket at once. TLS and HTTP/2 would first wait until their farewells were written.
   */
  static void abort(Channel channel) {
    var first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}
