package dev.holdfast.server.store.buffer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A set of keys, as ranges that are sorted, disjoint and not empty. */
record KeyRanges(List<KeyRange> ranges) {
  static final KeyRanges NONE = new KeyRanges(List.of());

  static KeyRanges of(byte[] from, byte[] to) {
    return isBelow(from, to) ? new KeyRanges(List.of(new KeyRange(from, to))) : NONE;
  }

  /** Returns all that any of {@code runs} has deleted. */
  static KeyRanges deletedBy(List<SortedRun> runs) {
    var all = new ArrayList<KeyRange>();
    runs.forEach(run -> all.addAll(run.deleted().ranges));
    all.sort(Comparator.comparing(KeyRange::from, Arrays::compareUnsigned));
    var union = new ArrayList<KeyRange>();
    for (KeyRange range : all) {
      if (union.isEmpty() || isBelow(union.getLast().to(), range.from())) {
        union.add(range);
      } else if (isBelow(union.getLast().to(), range.to())) {
        union.add(new KeyRange(union.removeLast().from(), range.to()));
      }
    }
    return union.isEmpty() ? NONE : new KeyRanges(union);
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns whether the set has the key that is the first {@code length} bytes of {@code key}. */
  boolean contains(byte[] key, int length) {
    int low = 0;
    int high = ranges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      KeyRange range = ranges.get(middle);
      if (Arrays.compareUnsigned(key, 0, length, range.from(), 0, range.from().length) < 0) {
        high = middle;
      } else if (Arrays.compareUnsigned(key, 0, length, range.to(), 0, range.to().length) < 0) {
        return true;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }

  /** Returns roughly what the ranges take of the heap. */
  long bytes() {
    long bytes = 0;
    for (KeyRange range : ranges) {
      bytes += SortedRun.OVERHEAD_BYTES + range.from().length + range.to().length;
    }
    return bytes;
  }

  private static boolean isBelow(byte[] a, byte[] b) {
    return Arrays.compareUnsigned(a, b) < 0;
  }
}
