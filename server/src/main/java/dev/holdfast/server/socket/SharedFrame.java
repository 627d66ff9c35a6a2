package dev.holdfast.server.socket;

import dev.holdfast.server.feed.Frames;
import io.netty.buffer.ByteBuf;

/** A frame that sockets have yet to write. Its thread is charged once, however many they are. */
final class SharedFrame {
  private final SocketThread thread;
  private final ByteBuf bytes;
  private int holders = 1;

  SharedFrame(SocketThread thread, int opcode, byte[] payload) {
    this.thread = thread;
    bytes = Frames.frame(opcode, payload);
    var _ = thread.hold(size());
  }

  int size() {
    return bytes.readableBytes();
  }

  ByteBuf retainedSlice(int from, int length) {
    return bytes.retainedSlice(from, length);
  }

  SharedFrame retain() {
    holders++;
    return this;
  }

  void release() {
    if (--holders == 0) {
      var _ = thread.hold(-size());
      bytes.release();
    }
  }
}
