package dev.holdfast.server.store.buffer;

import dev.holdfast.replication.log.ChangeReader;
import java.util.Arrays;

/**
 * Collects keys, and sorts them with a stable radix sort that begins at the most significant byte.
 * Keys share long prefixes, which a sort by comparison would read again and again. This one skips
 * what a group has in common, splits the group by its next byte, and does the same with each part.
 */
final class KeySort {
  private static final int INSERTION_SORT_MAX = 16;

  /** One for each value of a byte, after one for the keys that have ended. */
  private static final int BUCKETS = 257;

  private byte[] bytes = new byte[1 << 12];
  private int count;

  /** Where each key starts in {@link #bytes}, and then where the last one ends. */
  private final int[] starts;

  private final int[] order;
  private final int[] scattered;
  private final short[] buckets;
  private final int[] bucketEnds = new int[BUCKETS];

  /** The groups that are yet to be sorted, each as its start, its end and its depth. */
  private final int[] pending;

  private int pendingSize;

  KeySort(int keysMax) {
    starts = new int[keysMax + 1];
    order = new int[keysMax];
    scattered = new int[keysMax];
    buckets = new short[keysMax];
    pending = new int[3 * (keysMax / INSERTION_SORT_MAX + 1)];
  }

  int count() {
    return count;
  }

  int bytes() {
    return starts[count];
  }

  /** Takes the key of a change, and returns its index. */
  int add(ChangeReader change) {
    int end = starts[count] + change.keyLength();
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + end / 2);
    }
    change.copyKey(bytes, starts[count]);
    starts[count + 1] = end;
    order[count] = count;
    return count++;
  }

  /** Returns an array that begins with the keys' indexes, in the order of the keys. */
  int[] sort() {
    schedule(0, count, 0);
    while (pendingSize > 0) {
      pendingSize -= 3;
      split(pending[pendingSize], pending[pendingSize + 1], pending[pendingSize + 2]);
    }
    return order;
  }

  int length(int index) {
    return starts[index + 1] - starts[index];
  }

  /** Returns the length of the prefix that two keys have in common. */
  int sharedBytes(int a, int b) {
    int differs = Arrays.mismatch(bytes, starts[a], starts[a + 1], bytes, starts[b], starts[b + 1]);
    return differs < 0 ? length(a) : differs;
  }

  /** Gives a key to a row, which already has its first {@code sharedBytes}. */
  void copyKey(int index, int sharedBytes, Row row) {
    row.setKey(sharedBytes, bytes, starts[index] + sharedBytes, length(index) - sharedBytes);
  }

  void clear() {
    count = 0;
  }

  /** Sorts, now or later, a group whose keys have their first {@code depth} bytes in common. */
  private void schedule(int from, int to, int depth) {
    if (to - from <= INSERTION_SORT_MAX) {
      insertionSort(from, to, depth);
    } else {
      pending[pendingSize++] = from;
      pending[pendingSize++] = to;
      pending[pendingSize++] = depth;
    }
  }

  private void split(int from, int to, int knownDepth) {
    int depth = knownDepth + moreInCommon(from, to, knownDepth);
    Arrays.fill(bucketEnds, 0);
    for (int i = from; i < to; i++) {
      int at = starts[order[i]] + depth;
      int bucket = at < starts[order[i] + 1] ? (bytes[at] & 0xFF) + 1 : 0;
      buckets[i] = (short) bucket;
      bucketEnds[bucket]++;
    }
    // Each bucket's size becomes its start, which the scatter then moves up to its end.
    for (int bucket = 0, start = from; bucket < BUCKETS; bucket++) {
      int size = bucketEnds[bucket];
      bucketEnds[bucket] = start;
      start += size;
    }
    for (int i = from; i < to; i++) {
      scattered[bucketEnds[buckets[i]]++] = order[i];
    }
    System.arraycopy(scattered, from, order, from, to - from);
    for (int bucket = 1; bucket < BUCKETS; bucket++) {
      if (bucketEnds[bucket] - bucketEnds[bucket - 1] > 1) {
        schedule(bucketEnds[bucket - 1], bucketEnds[bucket], depth + 1);
      }
    }
  }

  private int moreInCommon(int from, int to, int depth) {
    int first = starts[order[from]] + depth;
    int common = starts[order[from] + 1] - first;
    for (int i = from + 1; i < to && common > 0; i++) {
      int other = order[i];
      int differs =
          Arrays.mismatch(
              bytes, first, first + common, bytes, starts[other] + depth, starts[other + 1]);
      common = differs < 0 ? common : differs;
    }
    return common;
  }

  private void insertionSort(int from, int to, int depth) {
    for (int i = from + 1; i < to; i++) {
      int index = order[i];
      int at = i;
      for (; at > from && compare(order[at - 1], index, depth) > 0; at--) {
        order[at] = order[at - 1];
      }
      order[at] = index;
    }
  }

  private int compare(int a, int b, int depth) {
    return Arrays.compareUnsigned(
        bytes, starts[a] + depth, starts[a + 1], bytes, starts[b] + depth, starts[b + 1]);
  }
}
