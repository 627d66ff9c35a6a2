package dev.holdfast.server.socket;

/**
 * Judges by its progress whether a socket's client is still there. Kernels and proxies hide minutes
 * of reading, so pings go among the messages, and their pongs tell how far the client has come.
 */
final class Patience {
  // The thread ticks once a second.
  private static final int TICKS_BETWEEN_PINGS = 20;
  private static final int SILENT_TICKS_MAX = 60;
  private static final int GOODBYE_TICKS_MAX = 5;

  private static final int BYTES_BETWEEN_PINGS = 32 << 10;

  /** No ping fits inside a message, so a client that reads only this fast is given time for one. */
  private static final int SLOWEST_BYTES_PER_TICK = 2 << 10;

  private int ticks;
  private int silentTicks;
  private int owedPongs;
  private int bytesSincePing;

  /** What lies before the pings that are unanswered. Each pong is taken for an even share of it. */
  private long pingedBytes;

  /** The most that lies before one of the pings that are unanswered. */
  private int stretchBytes;

  /** Returns whether a ping must follow a frame of this size. */
  boolean onWritten(int bytes) {
    bytesSincePing += bytes;
    return bytesSincePing >= BYTES_BETWEEN_PINGS;
  }

  void onPing() {
    stretchBytes = Math.max(owedPongs == 0 ? 0 : stretchBytes, bytesSincePing);
    pingedBytes += bytesSincePing;
    bytesSincePing = 0;
    owedPongs++;
  }

  /** One that nobody asked for does not count, or a closed socket could be kept for ever. */
  void onPong() {
    if (owedPongs > 0) {
      pingedBytes -= pingedBytes / owedPongs;
      owedPongs--;
      onProgress();
    }
  }

  void onProgress() {
    silentTicks = 0;
  }

  boolean hasProgressedSinceTick() {
    return silentTicks == 0;
  }

  /**
   * Returns whether a ping is due, which keeps proxies from closing a quiet socket.
   *
   * @param isHeard whether the socket is being read. If not, its silence is not the client's.
   */
  boolean tick(boolean isHeard) {
    silentTicks = isHeard ? silentTicks + 1 : 0;
    return ++ticks % TICKS_BETWEEN_PINGS == 0 && (silentTicks > 1 || !isHeard);
  }

  /** Returns about how much the client has yet to read, wherever that lies. */
  long unreadBytes() {
    return pingedBytes + bytesSincePing;
  }

  /** Returns how much the client may have to read before it can show that it has. */
  int bytesUntilPong() {
    return owedPongs > 0 ? stretchBytes : bytesSincePing;
  }

  boolean isOver(boolean isClosing) {
    int ticksMax = isClosing && owedPongs == 0 ? GOODBYE_TICKS_MAX : SILENT_TICKS_MAX;
    return silentTicks > ticksMax + bytesUntilPong() / SLOWEST_BYTES_PER_TICK;
  }
}
