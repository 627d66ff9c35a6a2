package dev.holdfast.runtime.state;

import java.util.ArrayList;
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

  /** Returns whether there is room for another. */
  boolean add(Key key, byte[] value) {
    found.add(Map.entry(key, value));
    bytes += key.length() + value.length;
    return !isFull();
  }
}
