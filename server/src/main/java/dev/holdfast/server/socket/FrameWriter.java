package dev.holdfast.server.socket;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;

/** One socket's frames that the kernel has yet to take. For its {@link SocketThread} only. */
final class FrameWriter {
  /** One TLS record. Encrypting makes a copy, and a slow reader keeps no more of it than this. */
  private static final int ENCRYPTED_BYTES_AT_ONCE = 16 << 10;

  private static final int PLAIN_BYTES_AT_ONCE = 64 << 10;

  /** What is kept for a frame besides its bytes. */
  private static final int FRAME_BYTES = 160;

  private final Channel channel;
  private final Runnable onRoom;
  private final boolean isEncrypted;
  private final ArrayDeque<SharedFrame> frames = new ArrayDeque<>(1);
  private long unwrittenBytes;

  /** Of the first frame. */
  private int takenBytes;

  /** Those that follow, and that Netty has. */
  private int offeredBytes;

  private boolean hangsUp;

  /** {@code onRoom} runs when the kernel takes what it had no room for, so the client has read. */
  FrameWriter(Channel channel, Runnable onRoom) {
    this.channel = channel;
    this.onRoom = onRoom;
    isEncrypted = channel.pipeline().get(SslHandler.class) != null;
  }

  /** Takes a frame, and releases it once it is written. */
  void add(SharedFrame frame) {
    frames.add(frame);
    unwrittenBytes += FRAME_BYTES + frame.size();
  }

  /** Writes as much as the kernel takes, and the rest as it finds room. */
  void flush() {
    while (offeredBytes == 0 && !frames.isEmpty()) {
      ChannelFuture written = offer();
      if (written.isSuccess()) {
        onTaken();
      } else {
        written.addListener(_ -> afterWaitingFor(written));
      }
    }
    if (hangsUp && frames.isEmpty()) {
      ((DuplexChannel) channel).shutdownOutput();
    }
  }

  /**
   * Ends the output once all is written. Closing would answer the client's next pong with a reset,
   * which destroys what it has yet to read.
   */
  void hangUp() {
    hangsUp = true;
    flush();
  }

  long unwrittenBytes() {
    return unwrittenBytes;
  }

  /** Returns the memory that it shares with no other socket. */
  long ownBytes() {
    return (long) FRAME_BYTES * frames.size() + (isEncrypted ? offeredBytes : 0);
  }

  /** The connection has closed. */
  void clear() {
    frames.forEach(SharedFrame::release);
    frames.clear();
    unwrittenBytes = 0;
    takenBytes = 0;
    offeredBytes = 0;
  }

  private ChannelFuture offer() {
    int bytesMax = isEncrypted ? ENCRYPTED_BYTES_AT_ONCE : PLAIN_BYTES_AT_ONCE;
    ChannelFuture last = channel.newSucceededFuture();
    int from = takenBytes;
    for (var rest = frames.iterator(); offeredBytes < bytesMax && rest.hasNext(); from = 0) {
      SharedFrame frame = rest.next();
      int length = Math.min(frame.size() - from, bytesMax - offeredBytes);
      offeredBytes += length;
      last = channel.write(frame.retainedSlice(from, length));
    }
    channel.flush();
    return last;
  }

  private void afterWaitingFor(ChannelFuture written) {
    if (written.isSuccess()) {
      onTaken();
      onRoom.run();
      flush();
    } else {
      channel.close();
    }
  }

  private void onTaken() {
    takenBytes += offeredBytes;
    unwrittenBytes -= offeredBytes;
    offeredBytes = 0;
    while (!frames.isEmpty() && takenBytes >= frames.element().size()) {
      takenBytes -= frames.element().size();
      unwrittenBytes -= FRAME_BYTES;
      frames.remove().release();
    }
  }
}
