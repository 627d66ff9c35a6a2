package dev.holdfast.runtime.index;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ShardStore;
import java.util.SortedMap;
import java.util.TreeMap;

/** All that the store held of an index from {@code from} up to but not {@code to}. */
record Page(Key from, Key to, SortedMap<Key, byte[]> rows) {
  /** One read passes at most this many pages' worth of rows that its sieve leaves out. */
  private static final int PAGES_PASSED_MAX = 64;

  /** Reads about {@code bytesMax} of rows, and passes at least one if there is any. On a worker. */
  static Page read(ShardStore store, Key from, Key end, long bytesMax, Sieve sieve) {
    var rows = new TreeMap<Key, byte[]>();
    long[] bytes = {0};
    long[] passedBytes = {0};
    Key[] to = {end};
    store.scan(
        from,
        end,
        (key, value) -> {
          if (sieve.keeps(key, value)) {
            rows.put(key, value);
            bytes[0] += Row.weigh(key, value);
          } else {
            passedBytes[0] += Row.weigh(key, value);
          }
          boolean goesOn = bytes[0] <= bytesMax && passedBytes[0] <= PAGES_PASSED_MAX * bytesMax;
          to[0] = goesOn ? end : key.successor();
          return goesOn;
        });
    return new Page(from, to[0], rows);
  }
}
