package dev.holdfast.runtime.outbox;

import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** All of one object's stored rows from some key up to but not {@code end}. */
record Page(List<Map.Entry<Key, byte[]>> rows, Key end) {
  /** On a worker: reads about {@code bytesMax} of rows, and at least one if there is any. */
  static Page read(ObjectStore store, Key from, Key to, long bytesMax) {
    var rows = new ArrayList<Map.Entry<Key, byte[]>>();
    long[] bytes = {0};
    store.scan(
        from,
        to,
        (key, value) -> {
          rows.add(Map.entry(key, value));
          bytes[0] += Row.weigh(key, value);
          return bytes[0] < bytesMax;
        });
    return new Page(rows, bytes[0] >= bytesMax ? rows.getLast().getKey().successor() : to);
  }
}
