package dev.holdfast.runtime.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells whether a map has been copied in full, which one write does not show as it does for a cell.
 * It belongs to one instance, so a copy that spans two instances must be made again.
 */
final class MapCopies {
  private static final int PAGE_ROWS = 16;

  /** Counting is part of a load, which must end within seconds. */
  static final long COUNTED_BYTES_MAX = 512 << 20;

  private final ObjectState state;

  /** By a map's prefix: the key below which this instance has written each of its entries. */
  private final Map<Key, Key> rewrittenTo = new TreeMap<>();

  MapCopies(ObjectState state) {
    this.state = state;
  }

  /**
   * Ends a turn that wrote to a map, and returns whether this instance has now written all its
   * entries: in one turn, or in several that went through the keys in order.
   */
  boolean isRewritten(Key map) {
    Key from = rewrittenTo.getOrDefault(map, map);
    for (int limit = 1; ; limit = Math.min(2 * limit, PAGE_ROWS)) {
      Rows page = state.scan(from, map.end(), limit);
      for (var row : page.list()) {
        if (!state.hasWritten(row.getKey())) {
          rewrittenTo.put(map, row.getKey());
          return false;
        }
      }
      if (!page.isFull()) {
        return true;
      }
      from = page.reached(map.end());
    }
  }

  /** Returns whether a map has as many entries as its sources together, if those can be counted. */
  boolean isShownAsLong(Key map, List<Key> sources, long countedBytesMax) {
    long bytesReadMax = state.storeBytesRead() + countedBytesMax;
    long needed = sources.stream().mapToLong(it -> count(it, Long.MAX_VALUE, bytesReadMax)).sum();
    return count(map, needed, bytesReadMax) >= needed;
  }

  private long count(Key map, long enough, long bytesReadMax) {
    long entries = 0;
    for (Key at = map; entries < enough && state.storeBytesRead() < bytesReadMax; ) {
      Rows page = state.scan(at, map.end(), PAGE_ROWS);
      entries += page.list().size();
      if (!page.isFull()) {
        break;
      }
      at = page.reached(map.end());
    }
    return entries;
  }
}
