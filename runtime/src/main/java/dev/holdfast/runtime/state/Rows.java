package dev.holdfast.runtime.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** What one scan has found, in the order of the keys. It is bounded in rows and in bytes. */
public final class Rows {
  /** The row that passes this is the last. */
  private static final int BYTES_MAX = 1 << 20;

  private final List<Map.Entry<Key, byte[]>> found = new ArrayList<>();
  private final int limit;
  private long bytes;

  Rows(int limit) {
    this.limit = limit;
  }

  /** Returns the keys and their values. */
  public List<Map.Entry<Key, byte[]>> list() {
    return found;
  }

  /** Returns whether the scan stopped at a bound, so that its range may have more. */
  public boolean isFull() {
    return found.size() >= limit || bytes >= BYTES_MAX;
  }

  long bytes() {
    return bytes;
  }

  /** Adds stored rows as some newer writes have left them, until it is full. Both are in order. */
  void merge(Rows stored, Iterator<Version> writes) {
    Version write = writes.hasNext() ? writes.next() : null;
    for (int next = 0; !isFull() && (write != null || next < stored.found.size()); ) {
      Map.Entry<Key, byte[]> row = next < stored.found.size() ? stored.found.get(next) : null;
      if (write != null && (row == null || !row.getKey().isBelow(write.key()))) {
        next += row != null && row.getKey().equals(write.key()) ? 1 : 0;
        if (write.value() != null) {
          add(write.key(), write.value());
        }
        write = writes.hasNext() ? writes.next() : null;
      } else if (row != null) {
        add(row.getKey(), row.getValue());
        next++;
      }
    }
  }

  void add(Key key, byte[] value) {
    found.add(Map.entry(key, value));
    bytes += key.length() + value.length;
  }
}
