package dev.holdfast.server.loop;

import dev.holdfast.host.thread.Kernel;
import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Makes a socket one of the first to close when this process dies, which is how others learn of it.
 *
 * <p>Linux releases a dead process's sockets one by one, from the highest descriptor down. Links
 * and listeners are opened first, so they would wait behind every client's: a tenth of a second for
 * 10,000 watchers. A second descriptor, above all of those, puts a socket at the front. Where none
 * can be had, the news only comes later.
 */
public final class Tripwire extends ChannelOutboundHandlerAdapter {
  private static final int ABOVE_CLIENTS = SocketBudget.descriptorAboveAll();

  private final FileDescriptor second;

  private Tripwire(FileDescriptor second) {
    this.second = second;
  }

  /** Call it on the channel's own thread. It lasts until the channel closes. */
  public static void set(Channel channel) {
    if (channel instanceof UnixChannel socket && channel.isOpen()) {
      int second = Kernel.duplicate(socket.fd().intValue(), ABOVE_CLIENTS);
      if (second >= 0) {
        var tripwire = new Tripwire(new FileDescriptor(second));
        channel.pipeline().addFirst(tripwire);
        // Netty closes a broken channel without telling its pipeline first.
        channel.closeFuture().addListener(_ -> tripwire.release());
      }
    }
  }

  /** Lets go first, so that whoever has awaited the close finds the socket really closed. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    release();
    context.close(promise);
  }

  private void release() {
    try {
      second.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
