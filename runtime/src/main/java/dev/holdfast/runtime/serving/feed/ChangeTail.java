package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A feed's last changes, which an instance keeps in memory while {@link ReadProbe}s come. They have
 * no gap, and end at the feed's version. A node that is further behind takes the whole view.
 */
final class ChangeTail {
  private static final long KEPT_NANOS = 2 * Subscription.PROBE_NANOS;

  /** Between these it takes no more than the view, which would be the cheaper to send. */
  private static final int BYTES_MIN = 32 << 10;

  private static final int BYTES_MAX = 1 << 20;
  private static final int OVERHEAD_BYTES = 23;

  /**
   * Each with its length, and packed, since every node's probe would otherwise fetch each again.
   */
  private Encoder changes = new Encoder();

  private int[] starts = new int[8];
  private int count;
  private long bytesMax = BYTES_MIN;
  private long keptUntilNanos;

  void onProbe(long viewBytes, long nowNanos) {
    bytesMax = Math.clamp(viewBytes, bytesMax, BYTES_MAX);
    keptUntilNanos = nowNanos + KEPT_NANOS;
  }

  boolean isWanted(long nowNanos) {
    return nowNanos - keptUntilNanos < 0;
  }

  void add(byte[] change) {
    if (changes.size() != starts[count]) {
      // The handler's stack overflowed in the middle of the last one.
      changes = new Encoder();
      count = 0;
    }
    if (count + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[count + 1] = changes.bytes(change).size();
    count++;
    if (weightFrom(0) > bytesMax) {
      int dropped = 0;
      while (weightFrom(dropped) > bytesMax / 4 * 3) {
        dropped++;
      }
      int from = starts[dropped];
      changes = new Encoder(changes.size()).raw(changes.bytesFrom(from));
      count -= dropped;
      for (int i = 0; i <= count; i++) {
        starts[i] = starts[dropped + i] - from;
      }
    }
  }

  /** Returns the last few changes, each with its length, or null if it lacks any. */
  byte @Nullable [] last(long wanted) {
    return wanted < 0 || wanted > count ? null : changes.bytesFrom(starts[count - (int) wanted]);
  }

  /** The encoder may have twice the room that it uses. */
  long weightBytes() {
    return 2L * changes.size() + (long) Integer.BYTES * starts.length;
  }

  private long weightFrom(int first) {
    return starts[count] - starts[first] + (long) OVERHEAD_BYTES * (count - first);
  }
}
