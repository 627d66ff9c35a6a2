package dev.holdfast.server.store;

import java.util.Arrays;

/**
 * Sorts writes by their keys, which must all differ. Keys share long prefixes, which a sort by
 * comparison would read again and again. This one skips what a group has in common, sorts the group
 * by its next four bytes as plain numbers, and then does the same within each tie.
 */
final class KeySort {
  private static final int DIGIT_BYTES = 4;
  private static final int LENGTH_BITS = 3;

  private KeySort() {}

  /** Returns {@code addresses}, which are in {@code pages}, in the order of their keys. */
  static int[] sort(Pages pages, int[] addresses) {
    long[] writes = new long[addresses.length];
    Arrays.setAll(writes, i -> addresses[i]);
    sort(pages, writes, 0, writes.length, 0);
    int[] sorted = new int[writes.length];
    Arrays.setAll(sorted, i -> address(writes[i]));
    return sorted;
  }

  private static void sort(Pages pages, long[] writes, int from, int to, int sharedBytes) {
    if (to - from < 2) {
      return;
    }
    int depth = sharedBytes + moreInCommon(pages, writes, from, to, sharedBytes);
    for (int i = from; i < to; i++) {
      int write = address(writes[i]);
      writes[i] = digit(pages, write, depth) << Pages.ADDRESS_BITS | write;
    }
    Arrays.sort(writes, from, to);
    for (int start = from, end; start < to; start = end) {
      long digit = writes[start] >>> Pages.ADDRESS_BITS;
      end = start + 1;
      while (end < to && writes[end] >>> Pages.ADDRESS_BITS == digit) {
        end++;
      }
      sort(pages, writes, start, end, depth + DIGIT_BYTES);
    }
  }

  private static int moreInCommon(Pages pages, long[] writes, int from, int to, int depth) {
    int first = address(writes[from]);
    byte[] page = pages.page(first);
    int start = pages.keyStart(first) + depth;
    int common = pages.keyEnd(first) - start;
    for (int i = from + 1; i < to && common > 0; i++) {
      int other = address(writes[i]);
      int otherStart = pages.keyStart(other) + depth;
      int differs =
          Arrays.mismatch(
              page, start, start + common, pages.page(other), otherStart, pages.keyEnd(other));
      common = differs < 0 ? common : differs;
    }
    return common;
  }

  /** The next bytes, padded with zeros, and then how many there were: a shorter key comes first. */
  private static long digit(Pages pages, int write, int depth) {
    byte[] page = pages.page(write);
    int start = pages.keyStart(write) + depth;
    int length = Math.min(pages.keyEnd(write) - start, DIGIT_BYTES);
    long digit = 0;
    for (int i = 0; i < DIGIT_BYTES; i++) {
      digit = digit << Byte.SIZE | (i < length ? page[start + i] & 0xFF : 0);
    }
    return digit << LENGTH_BITS | length;
  }

  private static int address(long write) {
    return (int) write & ((1 << Pages.ADDRESS_BITS) - 1);
  }
}
