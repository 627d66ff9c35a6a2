package dev.holdfast.runtime.state;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * What an object has in memory of the keys under one prefix. Its rows start out sorted. They are
 * hashed once the table is written all over and not scanned, and sorted for good if it is after
 * all.
 */
final class Table {
  private static final int SCATTERED_PUTS_UNTIL_HASHED = 1024;

  /** One turn pays for a change of form, so a larger table keeps its form or is evicted first. */
  static final int CONVERTED_BYTES_MAX = 2 << 20;

  private static final int EMPTY_BYTES = 160;
  private static final int BOUNDS_BYTES = 144;

  /** All objects share the bounds of the runtime's own tables, of which there are a few dozen. */
  private static final Map<Key, Bounds> COMMON = new ConcurrentSkipListMap<>();

  final Key prefix;
  final Key end;

  /** How many keys were looked for that had no row here, and turned out to be absent. */
  long misses;

  /** Whether a row with a value has ever been left to the store. */
  boolean hasEvicted;

  @Nullable TableFilter filter;

  private RowSet rows;
  private boolean needsOrder;
  private long weighedBytes;

  private record Bounds(Stem stem, Key end) {
    Bounds(Key prefix) {
      this(Stem.of(prefix), prefix.end());
    }
  }

  Table(Key prefix) {
    Bounds bounds =
        isCommon(prefix) ? COMMON.computeIfAbsent(prefix, Bounds::new) : new Bounds(prefix);
    this.prefix = bounds.stem.shared();
    end = bounds.end;
    rows = new SortedRows(bounds.stem);
  }

  RowSet rows() {
    return rows;
  }

  long weightBytes() {
    return EMPTY_BYTES + (isCommon(prefix) ? 0 : BOUNDS_BYTES) + rows.weightBytes();
  }

  /** Returns by how much its weight has changed since this was last asked. */
  long reweigh() {
    long before = weighedBytes;
    weighedBytes = weightBytes();
    return weighedBytes - before;
  }

  boolean isSorted() {
    return rows instanceof SortedRows;
  }

  /** See {@link RowSet#put}. */
  void put(Key key, byte @Nullable [] value, long stamp, long applied, KeyHash hash) {
    if (rows instanceof SortedRows sorted
        && sorted.scatteredPuts() >= SCATTERED_PUTS_UNTIL_HASHED
        && !needsOrder
        && sorted.weightBytes() <= CONVERTED_BYTES_MAX) {
      convertTo(new HashedRows(prefix, hash));
    }
    rows.put(key, value, stamp, applied);
  }

  void sort() {
    needsOrder = true;
    convertTo(new SortedRows(Stem.of(prefix)));
  }

  /** Drops every row from {@code from} up to but not {@code to}. */
  void clear(Key from, Key to) {
    if (prefix.isIn(from, to) && !to.isBelow(end)) {
      rows = new SortedRows(Stem.of(prefix));
    } else {
      rows.clear(from, to);
    }
  }

  private static boolean isCommon(Key prefix) {
    return prefix.length() <= 2;
  }

  private void convertTo(RowSet other) {
    rows.copyTo(other);
    rows = other;
  }
}
