package dev.holdfast.runtime.serving.feed;

import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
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
  private static final int OVERHEAD_BYTES = 24;

  private final List<byte[]> changes = new ArrayList<>();
  private long bytes;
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
    changes.add(change);
    bytes += change.length + OVERHEAD_BYTES;
    if (bytes > bytesMax) {
      int dropped = 0;
      while (bytes > bytesMax / 4 * 3) {
        bytes -= changes.get(dropped++).length + OVERHEAD_BYTES;
      }
      changes.subList(0, dropped).clear();
    }
  }

  /** Returns the last {@code count} changes, each with its length, or null if it lacks any. */
  byte @Nullable [] last(long count) {
    if (count < 0 || count > changes.size()) {
      return null;
    }
    var out = new Encoder();
    changes.subList(changes.size() - (int) count, changes.size()).forEach(out::bytes);
    return out.toBytes();
  }
}
