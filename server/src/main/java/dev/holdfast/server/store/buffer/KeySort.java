package dev.holdfast.server.store.buffer;

import dev.holdfast.replication.log.ChangeReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Collects keys, and sorts them with a stable radix sort that begins at the most significant bit.
 * Keys share long prefixes, which a sort by comparison would read again and again. This one loads
 * the next seven bytes of each key of a group as a <em>digit</em>, splits the group by the first
 * bits in which those differ, and does the same with each part.
 */
final class KeySort {
  private static final int INSERTION_SORT_MAX = 24;
  private static final int BUCKET_BITS_MAX = 11;

  /** A digit's last byte says how many of these the key has, so a shorter key comes first. */
  private static final int DIGIT_BYTES = Long.BYTES - 1;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** It has room for a word after the last key. */
  private byte[] bytes = new byte[1 << 12];

  private int count;

  /** Where each key starts in {@link #bytes}, and then where the last one ends. */
  private final int[] starts;

  private final int[] order;

  /** The present digit of the key that has the same place in {@link #order}. */
  private final long[] digits;

  private final int[] scatteredOrder;
  private final long[] scatteredDigits;
  private final int[] bucketEnds = new int[1 << BUCKET_BITS_MAX];

  /** The groups that are yet to be sorted, each as its start, its end and its digits' offset. */
  private final int[] pending;

  private int pendingSize;

  KeySort(int keysMax) {
    starts = new int[keysMax + 1];
    order = new int[keysMax];
    digits = new long[keysMax];
    scatteredOrder = new int[keysMax];
    scatteredDigits = new long[keysMax];
    pending = new int[3 * (keysMax / 2 + 1)];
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
    if (end + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + end / 2);
    }
    change.copyKey(bytes, starts[count]);
    starts[count + 1] = end;
    order[count] = count;
    return count++;
  }

  /** Returns an array that begins with the keys' indexes, in the order of the keys. */
  int[] sort() {
    loadDigits(0, count, 0);
    schedule(0, count, 0);
    while (pendingSize > 0) {
      pendingSize -= 3;
      sort(pending[pendingSize], pending[pendingSize + 1], pending[pendingSize + 2]);
    }
    return order;
  }

  int length(int index) {
    return starts[index + 1] - starts[index];
  }

  /** Returns the length of the prefix that two keys have in common. */
  int sharedBytes(int a, int b) {
    return sharedBytes(a, b, 0, length(a));
  }

  /** Gives a key to a row, which already has its first {@code sharedBytes}. */
  void copyKey(int index, int sharedBytes, Row row) {
    row.setKey(sharedBytes, bytes, starts[index] + sharedBytes, length(index) - sharedBytes);
  }

  void clear() {
    count = 0;
  }

  private void schedule(int from, int to, int offset) {
    if (to - from > 1) {
      pending[pendingSize++] = from;
      pending[pendingSize++] = to;
      pending[pendingSize++] = offset;
    }
  }

  private void sort(int from, int to, int offset) {
    long differing = 0;
    for (int i = from + 1; i < to; i++) {
      differing |= digits[i] ^ digits[from];
    }
    if (differing == 0) {
      descend(from, to, offset);
    } else if (to - from <= INSERTION_SORT_MAX) {
      insertionSort(from, to, offset);
    } else {
      split(from, to, offset, differing);
    }
  }

  /** Takes a group whose digits are equal past all that its keys have in common. */
  private void descend(int from, int to, int offset) {
    if (to - from > 1 && (byte) digits[from] == DIGIT_BYTES) {
      int common = length(order[from]);
      for (int i = from + 1; i < to && common > offset + DIGIT_BYTES; i++) {
        common = sharedBytes(order[from], order[i], offset + DIGIT_BYTES, common);
      }
      loadDigits(from, to, common);
      schedule(from, to, common);
    }
  }

  private void split(int from, int to, int offset, long differing) {
    int buckets = Math.min(Integer.highestOneBit(to - from), bucketEnds.length);
    int bits = Integer.numberOfTrailingZeros(buckets);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differing) - bits);
    Arrays.fill(bucketEnds, 0, buckets, 0);
    for (int i = from; i < to; i++) {
      bucketEnds[(int) (digits[i] >>> shift) & (buckets - 1)]++;
    }
    // Each bucket's size becomes its start, which the scatter then moves up to its end.
    for (int bucket = 0, start = from; bucket < buckets; bucket++) {
      int size = bucketEnds[bucket];
      bucketEnds[bucket] = start;
      schedule(start, start + size, offset);
      start += size;
    }
    for (int i = from; i < to; i++) {
      int place = bucketEnds[(int) (digits[i] >>> shift) & (buckets - 1)]++;
      scatteredOrder[place] = order[i];
      scatteredDigits[place] = digits[i];
    }
    System.arraycopy(scatteredOrder, from, order, from, to - from);
    System.arraycopy(scatteredDigits, from, digits, from, to - from);
  }

  private void insertionSort(int from, int to, int offset) {
    for (int i = from + 1; i < to; i++) {
      int index = order[i];
      long digit = digits[i];
      int at = i;
      for (; at > from && Long.compareUnsigned(digits[at - 1], digit) > 0; at--) {
        order[at] = order[at - 1];
        digits[at] = digits[at - 1];
      }
      order[at] = index;
      digits[at] = digit;
    }
    for (int start = from, end = from + 1; start < to; start = end++) {
      while (end < to && digits[end] == digits[start]) {
        end++;
      }
      descend(start, end, offset);
    }
  }

  private void loadDigits(int from, int to, int offset) {
    for (int i = from; i < to; i++) {
      int start = starts[order[i]] + offset;
      int present = Math.min(DIGIT_BYTES, starts[order[i] + 1] - start);
      digits[i] = (wordAt(start) & ~(-1L >>> (Byte.SIZE * present))) | present;
    }
  }

  /** For keys that are {@code known} to share so much. It counts no further than {@code most}. */
  private int sharedBytes(int a, int b, int known, int most) {
    int end = Math.min(most, length(b));
    for (int at = known; at < end; at += Long.BYTES) {
      long differing = wordAt(starts[a] + at) ^ wordAt(starts[b] + at);
      if (differing != 0) {
        return Math.min(end, at + Long.numberOfLeadingZeros(differing) / Byte.SIZE);
      }
    }
    return end;
  }

  private long wordAt(int start) {
    return (long) WORDS.get(bytes, start);
  }
}
