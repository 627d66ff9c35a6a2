package dev.holdfast.server.socket;

/** Judges whether a client that has too much left to read is gaining ground. */
final class Overdraft {
  /** For how many seconds its backlog may fail to shrink, since it was at its lowest. */
  private static final int GAINLESS_TICKS_MAX = 5;

  /** No ping fits inside a message, so it is also given the time to read one at this pace. */
  private static final int BYTES_PER_TICK = 128 << 10;

  private long lastUnwrittenBytes;
  private long lastUnreadBytes;

  /** The least that a gain has left. A burst may go on for seconds before the first. */
  private long leastUnreadBytes = Long.MAX_VALUE;

  private int gainlessTicks;

  /** What was unread once the burst that began the overdraft had had its time, or 0. */
  private long burstBytes;

  /**
   * The client's machine is taking bytes, which is all that shows of its reading between two pongs.
   * That counts as a gain for as long as its next pong could show one.
   */
  void onTaking(long unreadBytes, int bytesUntilPong) {
    if (gainlessTicks >= GAINLESS_TICKS_MAX) {
      burstBytes = burstBytes == 0 ? unreadBytes : burstBytes;
      if (unreadBytes - bytesUntilPong < Math.min(burstBytes, leastUnreadBytes)) {
        gainlessTicks = 0;
      }
    }
  }

  /** Counts a second. The kernel takes more only in large steps, so pongs tell of gains sooner. */
  void tick(long unwrittenBytes, long unreadBytes) {
    if (unreadBytes >= lastUnreadBytes) {
      gainlessTicks += unwrittenBytes >= lastUnwrittenBytes ? 1 : 0;
    } else if (unreadBytes < leastUnreadBytes) {
      leastUnreadBytes = unreadBytes;
      gainlessTicks = 0;
    }
    lastUnwrittenBytes = unwrittenBytes;
    lastUnreadBytes = unreadBytes;
  }

  boolean isOver(int bytesUntilPong) {
    return gainlessTicks > GAINLESS_TICKS_MAX + bytesUntilPong / BYTES_PER_TICK;
  }
}
