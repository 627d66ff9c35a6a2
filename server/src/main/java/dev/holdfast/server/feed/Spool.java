package dev.holdfast.server.feed;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Lends one frame's pages to many sockets, on Linux, where each would otherwise get a copy in pages
 * of its own. The frame is put in a file in memory, and sent from there. The kernel may hold those
 * pages long after the call, so each frame gets a new file, which is never written again.
 *
 * <p>It is only a short cut. Whatever it does not send, for any reason, goes the ordinary way.
 */
final class Spool {
  static final int NO_SOCKET = -1;

  /** A smaller frame is cheaper to copy. */
  private static final int FRAME_BYTES_MIN = 4 << 10;

  /** A frame gets a file once so many watchers in a row have had it, as more are likely to. */
  private static final int SHARERS_MIN = 3;

  private static final int CLOSE_ON_EXEC = 1;

  private final MemorySegment offset = Arena.ofAuto().allocate(JAVA_LONG);
  private @Nullable ByteBuf frame;
  private int sharers;
  private @Nullable FileDescriptor file;

  /** Returns the channel's descriptor, if bytes may go to it as they are. */
  static int socketOf(Channel channel) {
    return channel instanceof EpollSocketChannel socket
            && channel.pipeline().get(SslHandler.class) == null
        ? socket.fd().intValue()
        : NO_SOCKET;
  }

  /** Returns how many of the frame's bytes the socket has taken, without waiting for room. */
  int send(ByteBuf next, int socket) {
    if (socket == NO_SOCKET || next.readableBytes() < FRAME_BYTES_MIN) {
      return 0;
    }
    if (next != frame) {
      clear();
      frame = next;
    }
    if (++sharers == SHARERS_MIN) {
      file = store(next);
    }
    if (file == null) {
      return 0;
    }
    offset.set(JAVA_LONG, 0, 0);
    return (int) Math.max(0, Libc.sendfile(socket, file.intValue(), offset, next.readableBytes()));
  }

  /** Forgets the last frame, which may then be freed. */
  void clear() {
    if (file != null) {
      close(file);
    }
    file = null;
    frame = null;
    sharers = 0;
  }

  private static @Nullable FileDescriptor store(ByteBuf frame) {
    int descriptor = Libc.memfdCreate(CLOSE_ON_EXEC);
    if (descriptor < 0) {
      return null;
    }
    var file = new FileDescriptor(descriptor);
    int length = frame.readableBytes();
    try {
      if (file.write(frame.nioBuffer(), 0, length) == length) {
        return file;
      }
    } catch (IOException outOfMemory) {
      // The sockets get copies, then.
    }
    close(file);
    return null;
  }

  private static void close(FileDescriptor file) {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
