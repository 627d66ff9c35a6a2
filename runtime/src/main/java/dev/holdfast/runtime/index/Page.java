package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ShardStore;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** All that the store held of an index from {@code from} up to but not {@code to}. */
record Page(Key from, Key to, SortedMap<Key, byte[]> rows) {
  /** Reads about {@code bytesMax} of rows, and at least one if there is any. On a worker. */
  static Page read(ShardStore store, Key from, Key end, long bytesMax) {
    return read(store, from, end, bytesMax, (_, _) -> true);
  }

  /** As the other, but only of the rows that are {@code wanted}. */
  static Page read(
      ShardStore store, Key from, Key end, long bytesMax, BiPredicate<Key, byte[]> wanted) {
    var rows = new TreeMap<Key, byte[]>();
    long[] bytes = {0};
    store.scan(
        from,
        end,
        (key, value) -> {
          if (wanted.test(key, value)) {
            rows.put(key, value);
            bytes[0] += Row.weigh(key, value);
          }
          return bytes[0] <= bytesMax;
        });
    return new Page(from, bytes[0] > bytesMax ? rows.lastKey().successor() : end, rows);
  }
}
