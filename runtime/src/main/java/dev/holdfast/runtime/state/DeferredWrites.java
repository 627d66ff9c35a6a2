package dev.holdfast.runtime.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A busy {@link Table}'s latest writes, which wait until it is scanned or there are some dozens.
 * One at a time, each would wait for memory two or three times. Together they wait about as often,
 * and their code is fetched once.
 */
final class DeferredWrites {
  /** The keys and values are still in the processor's cache after this many turns. */
  private static final int COUNT_MAX = 32;

  private static final int PREFETCHED_MIN = 4;
  private static final int VALUE_BYTES_MAX = 512;

  /** The arrays, and what they hold on average. */
  static final int WEIGHT_BYTES = 4096;

  private final Key[] keys = new Key[COUNT_MAX];
  private final byte[] @Nullable [] values = new byte[COUNT_MAX][];
  private final long[] stamps = new long[COUNT_MAX];
  private final int[] fingerprints = new int[COUNT_MAX];
  private final int[] scratch = new int[COUNT_MAX];
  private int count;
  private int done;
  private long applied;

  static boolean takes(byte @Nullable [] value) {
    return value == null || value.length <= VALUE_BYTES_MAX;
  }

  boolean isFull() {
    return count == COUNT_MAX;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** Does what {@link RowSet#get} does. */
  byte @Nullable [] get(Key key) {
    int fingerprint = key.fingerprint();
    for (int i = count - 1; i >= done; i--) {
      if (fingerprints[i] == fingerprint && keys[i].equals(key)) {
        return values[i];
      }
    }
    return RowSet.UNKNOWN;
  }

  /** Takes what {@link RowSet#put} does. It must not be full. */
  @SuppressWarnings("ReferenceEquality")
  void add(Key key, byte @Nullable [] value, long stamp, long applied) {
    int fingerprint = key.fingerprint();
    this.applied = applied;
    // A cell has one key for all its writes.
    count -= count > done && keys[count - 1] == key ? 1 : 0;
    keys[count] = key;
    fingerprints[count] = fingerprint;
    values[count] = value;
    stamps[count] = stamp;
    count++;
  }

  /** A put in which the stack overflowed is made again the next time. */
  void applyTo(RowSet rows) {
    if (count >= PREFETCHED_MIN) {
      rows.prefetch(keys, count, scratch);
    }
    for (; done < count; done++) {
      rows.put(keys[done], values[done], stamps[done], applied);
      values[done] = null;
    }
    int used = count;
    count = 0;
    done = 0;
    Arrays.fill(keys, 0, used, null);
  }
}
