package dev.holdfast.runtime.state;

import java.util.Arrays;

/**
 * What some neighbouring keys begin with. The eight bytes after it are a key's <em>head</em>, and a
 * search compares heads before it looks at any key. Without a stem, names such as {@code
 * customer-1234} would all have one head.
 *
 * @param tableLength how much of it is the table's prefix, which every key is known to have
 */
record Stem(Key shared, int length, int tableLength) {
  /** A stem stops this far short of the first difference, so that most later keys have it too. */
  private static final int SLACK_BYTES = 3;

  static Stem of(Key table) {
    return new Stem(table, table.length(), table.length());
  }

  /**
   * Returns the stem for this table's keys from {@code first} to {@code last}, which may be this.
   */
  Stem between(Key first, Key last) {
    int wanted = tableLength;
    if (Math.max(first.length(), last.length()) > tableLength + Long.BYTES) {
      wanted = Math.max(wanted, Arrays.mismatch(first.bytes(), last.bytes()) - SLACK_BYTES);
    }
    return wanted == length && first.startsWith(shared)
        ? this
        : new Stem(first.first(wanted), wanted, tableLength);
  }

  /** Returns a number that is never less for a greater key, whether or not that has the stem. */
  long headOf(Key key) {
    int order = length == tableLength ? 0 : key.compareToPrefix(shared);
    if (order == 0) {
      return key.headAfter(length);
    }
    return order < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** Returns how many bytes two keys with this head are sure to share, as far as both go. */
  int bytesSharedWith(long head) {
    return head == Long.MIN_VALUE || head == Long.MAX_VALUE ? 0 : length + Long.BYTES;
  }
}
