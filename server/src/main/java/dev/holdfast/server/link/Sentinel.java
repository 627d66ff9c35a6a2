package dev.holdfast.server.link;

import dev.holdfast.server.process.Kernel;
import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.UnixChannel;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a socket that closes within a millisecond of this process's death, and tells a peer of it.
 *
 * <p>Linux frees a dead process's memory before it closes its sockets, which takes 100 to 500 ms
 * for a node. But that work falls to the last thread to end, and a thread may have a table of
 * descriptors of its own, which goes as soon as that thread does. So each sentinel is a thread that
 * has only its socket. It sleeps in the kernel until the peer hangs up, and can do nothing else
 * without the process's descriptors.
 *
 * <p>Where the kernel declines, the socket closes with the others, and only time is lost.
 */
final class Sentinel {
  /** A firewall that forgot the connection might reset it, which would look like a death. */
  private static final int KEEP_ALIVE_SECONDS = 30;

  private Sentinel() {}

  /**
   * Takes the socket out of a channel and closes that, if it can. Call it on the channel's thread.
   */
  static void takeOver(Channel channel) {
    if (!(channel instanceof UnixChannel socket)) {
      return;
    }
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);

    int descriptor = Kernel.duplicate(socket.fd().intValue(), SocketBudget.descriptorAboveAll());
    if (descriptor >= 0) {
      // It goes past the pipeline, in which TLS would say goodbye.
      channel.unsafe().close(channel.voidPromise());
      start(() -> hold(descriptor));
    }
  }

  /**
   * This thread shares the process's descriptors, so it can close the one that the other copies.
   */
  private static void hold(int descriptor) {
    var copied = new CompletableFuture<Boolean>();
    start(() -> holdApart(descriptor, copied));
    if (!copied.join()) {
      Kernel.awaitHangUp(descriptor);
    }
    Kernel.close(descriptor);
  }

  private static void holdApart(int descriptor, CompletableFuture<Boolean> copied) {
    boolean isApart = Kernel.keepOnlyOwnCopyOf(descriptor);
    copied.complete(isApart);
    if (isApart) {
      Kernel.awaitHangUp(descriptor);
    }
  }

  private static void start(Runnable body) {
    Thread.ofPlatform().name("sentinel").daemon().start(body);
  }
}
