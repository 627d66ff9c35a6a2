package dev.holdfast.server.http;

/**
 * The requests and answers that one HTTP thread holds. Small ones are always allowed, so clients
 * that hoard memory cannot shut out those that do not.
 */
final class MemoryBudget {
  private static final int SMALL_BYTES = 8 << 10;

  private final long bytesMax;
  private long heldBytes;

  MemoryBudget(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  boolean isSpent() {
    return heldBytes >= bytesMax;
  }

  boolean allows(long bytes) {
    return bytes <= SMALL_BYTES || !isSpent();
  }

  void take(long bytes) {
    heldBytes += bytes;
  }

  void giveBack(long bytes) {
    heldBytes -= bytes;
  }
}
