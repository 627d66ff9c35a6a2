package dev.holdfast.server.http;

/**
 * The requests and answers that one HTTP thread holds. Once it is spent, only small ones are
 * allowed, so that clients who hoard memory cannot shut out those who do not. The small ones have a
 * reserve of half as much again, and when that is gone too, pipelines are cut short and connections
 * closed.
 */
final class MemoryBudget {
  private static final int SMALL_BYTES = 8 << 10;

  private final long bytesMax;
  private long heldBytes;

  /** The answer that spends the budget may overdraw it, and the reserve starts above that. */
  private long reserveFromBytes;

  private boolean refused;

  MemoryBudget(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** Returns the size of a budget that, with its reserve, comes to {@code totalBytes}. */
  static long within(long totalBytes) {
    return totalBytes / 3 * 2;
  }

  boolean isSpent() {
    return heldBytes >= bytesMax;
  }

  /** Whether the reserve is gone too. */
  boolean isExhausted() {
    return isSpent() && heldBytes > reserveFromBytes + bytesMax / 2;
  }

  boolean isHalfOfReserveGone() {
    return isSpent() && heldBytes > reserveFromBytes + bytesMax / 4;
  }

  boolean allows(long bytes) {
    boolean allowed = bytes <= SMALL_BYTES || !isSpent();
    refused |= !allowed;
    return allowed;
  }

  /** Returns whether anything has been refused since the last call. */
  boolean takeRefusals() {
    boolean any = refused;
    refused = false;
    return any;
  }

  void take(long bytes) {
    if (!isSpent()) {
      reserveFromBytes = heldBytes + bytes;
    }
    heldBytes += bytes;
  }

  void giveBack(long bytes) {
    heldBytes -= bytes;
  }
}
