package dev.holdfast.server.feed;

/**
 * The memory that one thread's unread messages pin, and who must wait or leave for it.
 *
 * <p>A newcomer needs a view that is as new as its arrival, and a slow one pins it for long. So as
 * the room fills, newcomers are kept waiting longer, and all who have gathered share one message.
 * The largest message is left out where it alone would have everybody wait.
 */
record Room(FeedLimits limits, long pinnedBytes, long bytesBesidesLargest) {
  /** Clients leave a node from which they have heard nothing for 7 seconds. */
  private static final long GATHER_NANOS_MAX = 4_000_000_000L;

  private static final long SECOND_NANOS = 1_000_000_000;

  /** While others wait for room, each so many bytes that a watcher takes earn it one more stall. */
  private static final long BYTES_PER_STALL = 128 << 10;

  /** A small view pins nothing, since the kernel takes it whole. */
  private static final int SMALL_BYTES_MAX = Watcher.SEND_BUFFER_BYTES / 2;

  /** Whether another message may be made from a view of this size. */
  boolean fits(int viewBytes) {
    return viewBytes <= SMALL_BYTES_MAX
        || !isFull()
        || bytesBesidesLargest + viewBytes <= limits.pinnedBytesMax();
  }

  /** Returns how long a watcher waits for others, before a whole view is made for it. */
  long gatherNanos(int viewBytes) {
    // It rises from half of the bound to three quarters, to leave room for a sudden crowd.
    double filled = Math.clamp(4.0 * bytesBesidesLargest / limits.pinnedBytesMax() - 2, 0, 1);
    return viewBytes <= SMALL_BYTES_MAX ? 0 : (long) (filled * GATHER_NANOS_MAX);
  }

  /**
   * Whether a newcomer to a node that is short of CPU waits on. All of one second then share an
   * encoding of a large view, on whichever threads they are.
   */
  static boolean awaitsOthers(int viewBytes, long cameAtNanos, long nowNanos) {
    return viewBytes > SMALL_BYTES_MAX
        && Math.floorDiv(cameAtNanos, SECOND_NANOS) == Math.floorDiv(nowNanos, SECOND_NANOS);
  }

  /**
   * Whether a watcher must go that has taken {@code takenBytes} of a message in {@code nanos}, and
   * nothing in the last {@code stalledNanos}. A trickle must not hold the room against others.
   */
  boolean evicts(long takenBytes, long nanos, long stalledNanos, boolean othersWait) {
    if (!isFull() && bytesBesidesLargest <= limits.pinnedBytesMax() / 2) {
      return stalledNanos > limits.stall().toNanos();
    }
    long stallNanos = limits.stallUnderPressure().toNanos();
    return bytesBesidesLargest > 2 * limits.pinnedBytesMax()
        || stalledNanos > stallNanos
        || (isFull() && othersWait && nanos > stallNanos * (1 + takenBytes / BYTES_PER_STALL));
  }

  private boolean isFull() {
    return pinnedBytes > limits.pinnedBytesMax();
  }
}
