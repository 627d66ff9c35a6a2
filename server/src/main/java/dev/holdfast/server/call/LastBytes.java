package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A6: holds back the last byte of each request that one connection may not take at once. The rest
 * may wait in Netty for seconds, and Netty asks nobody before it writes. So such an attempt is
 * decided again once the kernel has all but that byte. For the connection's thread only.
 */
final class LastBytes {
  /** An empty socket has room for a body of this size, and for its headers. */
  static final int WHOLE_BYTES_MAX = 8 << 10;

  /** Nothing tells of a socket that has drained, or of an owner that is confirmed again. */
  private static final long LOOK_MILLIS = 5;

  private final Channel channel;
  private final Runnable afterLook;
  private final List<Held> held = new ArrayList<>(0);
  private boolean willLook;

  private record Held(Call call, BooleanSupplier hasRoom, Runnable write) {}

  LastBytes(Channel channel, Runnable afterLook) {
    this.channel = channel;
    this.afterLook = afterLook;
  }

  /**
   * Runs {@code write} once the rest is written, there is room, and the call is wanted. One that is
   * never wanted again times out.
   */
  void hold(Call call, ChannelFuture rest, BooleanSupplier hasRoom, Runnable write) {
    rest.addListener(written -> {
      if (written.isSuccess()) {
        held.add(new Held(call, hasRoom, write));
        lookIn(0);
      }
    });
  }

  /** Writes those that may leave now. */
  void look() {
    for (int i = held.size() - 1; i >= 0; i--) {
      Held it = held.get(i);
      if (it.call.hasEnded()) {
        held.remove(i);
      } else if (it.hasRoom.getAsBoolean() && it.call.attempt().isWanted().mayFinish()) {
        held.remove(i);
        it.write.run();
        channel.flush();
      }
    }
    if (!held.isEmpty()) {
      lookSoon();
    }
    afterLook.run();
  }

  void lookSoon() {
    if (!willLook) {
      willLook = true;
      lookIn(LOOK_MILLIS);
    }
  }

  private void lookIn(long millis) {
    if (channel.isActive() && !channel.eventLoop().isShuttingDown()) {
      Runnable look =
          () -> {
            willLook &= millis == 0;
            look();
          };
      channel.eventLoop().schedule(look, millis, MILLISECONDS);
    }
  }
}
