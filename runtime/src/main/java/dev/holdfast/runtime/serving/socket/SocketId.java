package dev.holdfast.runtime.serving.socket;

import dev.holdfast.api.Socket;

/**
 * What a {@link Socket} stands for.
 *
 * @param number that of the stored {@link Delivery} which accepted it
 */
record SocketId(long session, long number) {
  private static final int RADIX = 16;

  static SocketId of(Socket socket) {
    String id = socket.id();
    int dot = id.indexOf('.');
    try {
      long session = Long.parseLong(id, 0, Math.max(dot, 0), RADIX);
      long number = Long.parseLong(id, dot + 1, id.length(), RADIX);
      if (session > 0 && number > 0) {
        return new SocketId(session, number);
      }
    } catch (NumberFormatException _) {
      // It is refused below.
    }
    throw new IllegalArgumentException("not the id of a socket: " + id);
  }

  Socket toSocket() {
    return new Socket(Long.toHexString(session) + "." + Long.toHexString(number));
  }
}
