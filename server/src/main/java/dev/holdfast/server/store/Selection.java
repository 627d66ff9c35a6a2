package dev.holdfast.server.store;

import java.util.Arrays;
import java.util.List;

/**
 * What a sieve has to say of some keys, at one moment.
 *
 * @param writes the last to each key, sorted by key
 * @param deleted ranges in which nothing is left of what came before the sieve
 */
record Selection(Pages pages, int[] writes, List<Range> deleted) {
  static final Selection NOTHING = new Selection(new Pages(), new int[0], List.of());

  /** From {@code from}, inclusive, to {@code to}, exclusive. */
  record Range(byte[] from, byte[] to) {
    static boolean anyHas(List<Range> ranges, byte[] key) {
      for (Range range : ranges) {
        if (Arrays.compareUnsigned(range.from, key) <= 0
            && Arrays.compareUnsigned(key, range.to) < 0) {
          return true;
        }
      }
      return false;
    }
  }
}
