package dev.holdfast.server.socket;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds one socket's messages that its object has yet to handle. Any thread may use it. */
final class ReceiveWindow {
  private static final int BYTES_MAX = 64 << 10;
  private static final int MESSAGE_BYTES = 128;

  private final AtomicLong bytes = new AtomicLong();
  private volatile boolean isHeld;

  static int weightOf(int payloadBytes) {
    return MESSAGE_BYTES + payloadBytes;
  }

  void onReceived(int payloadBytes) {
    bytes.addAndGet(weightOf(payloadBytes));
  }

  /** Returns whether this has opened a window that was full. */
  boolean onHandled(int payloadBytes) {
    long before = bytes.getAndAdd(-weightOf(payloadBytes));
    return before >= BYTES_MAX && before - weightOf(payloadBytes) < BYTES_MAX;
  }

  /** A window that is held counts as full. */
  void setHeld(boolean is) {
    isHeld = is;
  }

  boolean isFull() {
    return isHeld || bytes.get() >= BYTES_MAX;
  }
}
