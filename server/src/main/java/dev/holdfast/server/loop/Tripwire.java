package dev.holdfast.server.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.holdfast.server.process.SocketBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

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
      int second = Libc.duplicate(socket.fd().intValue(), ABOVE_CLIENTS);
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

  /** A class of its own, so that only Linux is asked for the call. */
  private static final class Libc {
    private static final int F_DUPFD_CLOEXEC = 1030;
    private static final MethodHandle FCNTL = findFcntl();

    /** Returns the lowest free descriptor from {@code least} on, or -1. */
    static int duplicate(int descriptor, int least) {
      try {
        return (int) FCNTL.invokeExact(descriptor, F_DUPFD_CLOEXEC, least);
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFcntl() {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow("fcntl"),
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
    }
  }
}
