package dev.holdfast.runtime.admission;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What a node's owners may still write to disks that are exhausted, in turns that delete more than
 * they add. Only those can end the shortage without an operator. But a deletion takes room before
 * it gives any, so there is a bound for each shortage. Any thread may use it.
 */
final class LastReserve {
  private static final long BYTES_MAX = 8 << 20;

  /** Half is kept for turns that free so many times what they write. */
  private static final int AMPLE_GAIN = 8;

  private final AtomicLong writtenBytes = new AtomicLong();

  boolean isSpent() {
    return writtenBytes.get() >= BYTES_MAX;
  }

  /** Returns whether a turn may be saved that writes so much, and shrinks the store by so much. */
  boolean take(long turnBytes, long freedBytes) {
    long bytesMax = freedBytes >= AMPLE_GAIN * turnBytes ? BYTES_MAX : BYTES_MAX / 2;
    boolean fits = freedBytes > 0 && writtenBytes.get() + turnBytes <= bytesMax;
    if (fits) {
      writtenBytes.addAndGet(turnBytes);
    }
    return fits;
  }

  void renew() {
    writtenBytes.set(0);
  }
}
