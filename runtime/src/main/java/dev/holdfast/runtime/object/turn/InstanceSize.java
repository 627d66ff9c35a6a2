package dev.holdfast.runtime.object.turn;

import dev.holdfast.runtime.port.Limits;
import java.util.function.LongSupplier;

/**
 * Estimates what the fields of an author's object hold, which cannot be measured. A constructor can
 * keep no more than it allocates, so that is charged, although some of it is garbage. Later turns
 * are not metered: a busy object makes garbage without end.
 */
record InstanceSize(LongSupplier meter, Limits limits) {
  /** The declarations, which are charged for elsewhere, and the garbage of making them. */
  private static final int FREE_BYTES = 16 << 10;

  /** Returns what this thread has allocated so far. */
  long allocatedBytes() {
    return meter.getAsLong();
  }

  /** Returns the charge for an instance whose constructor read and allocated this much. */
  long estimate(long readBytes, long allocatedBytes) {
    // Without a cap, garbage alone could have an object evicted and built again for every turn.
    return Math.max(readBytes, Math.min(allocatedBytes - FREE_BYTES, limits.nodeCacheBytes() / 4));
  }
}
