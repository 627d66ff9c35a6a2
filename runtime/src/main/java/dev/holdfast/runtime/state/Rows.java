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
  private boolean ended;

  /** Makes a result that has no rows yet. */
  public Rows(int limit) {
    this.limit = limit;
  }

  /** Returns the keys and their values. */
  public List<Map.Entry<Key, byte[]>> list() {
    return found;
  }

  /** Returns whether the scan stopped at a bound, so that its range may have more. */
  public boolean isFull() {
    return ended || found.size() >= limit || bytes >= BYTES_MAX;
  }

  /** Returns the key below which a scan that would have ended at {@code to} has found all. */
  public Key reached(Key to) {
    return isFull() ? found.getLast().getKey().successor() : to;
  }

  long bytes() {
    return bytes;
  }

  boolean wouldBeFullWith(Rows more) {
    return found.size() + more.found.size() >= limit || bytes + more.bytes >= BYTES_MAX;
  }

  /** Stops the scan short of its bounds if {@code isEnough}, and returns that. */
  boolean endIf(boolean isEnough) {
    ended = isEnough;
    return ended;
  }

  /** Returns whether there is room for another. */
  public boolean add(Key key, byte[] value) {
    found.add(Map.entry(key, value));
    bytes += key.length() + value.length;
    return !isFull();
  }
}
