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

  /** A table that has had fewer is in the processor's cache, or too small to pay for the room. */
  private static final int PUTS_UNTIL_DEFERRED = 256;

  private static final int EMPTY_BYTES = 176;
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

  private final KeyHash hash;
  private RowSet rows;
  private @Nullable DeferredWrites deferred;
  private int puts;
  private boolean needsOrder;
  private long weighedBytes;

  private record Bounds(Stem stem, Key end) {
    Bounds(Key prefix) {
      this(Stem.of(prefix), prefix.end());
    }
  }

  Table(Key prefix, KeyHash hash) {
    this.hash = hash;
    Bounds bounds =
        isCommon(prefix) ? COMMON.computeIfAbsent(prefix, Bounds::new) : new Bounds(prefix);
    this.prefix = bounds.stem.shared();
    end = bounds.end;
    rows = new SortedRows(bounds.stem);
  }

  /** Returns the rows, once the deferred writes are among them. */
  RowSet rows() {
    if (deferred != null && !deferred.isEmpty()) {
      hashIfScattered();
      deferred.applyTo(rows);
    }
    return rows;
  }

  boolean hasDeferredWrites() {
    return deferred != null && !deferred.isEmpty();
  }

  long weightBytes() {
    return EMPTY_BYTES
 + (isCommon(prefix) ? 0 : BOUNDS_BYTES)
 + (deferred == null ? 0 : DeferredWrites.WEIGHT_BYTES) + rows.weightBytes();
  }

  /** Returns by how much its weight has changed since this was last asked. */
  long reweigh() {
    var _ = rows();
    long before = weighedBytes;
    weighedBytes = weightBytes();
    return weighedBytes - before;
  }

  boolean isSorted() {
    return rows instanceof SortedRows;
  }

  /** Does what {@link RowSet#put} does, now or later. Returns what {@link #reweigh} does, or 0. */
  long put(Key key, byte @Nullable [] value, long stamp, long applied) {
    if (deferred == null && ++puts == PUTS_UNTIL_DEFERRED) {
      deferred = new DeferredWrites();
    }
    if (deferred == null || stamp == Section.STORED || !DeferredWrites.takes(value)) {
      hashIfScattered();
      rows().put(key, value, stamp, applied);
    } else if (deferred.add(key, value, stamp, applied)) {
      return 0;
    }
    return reweigh();
  }

  void sort() {
    needsOrder = true;
    convertTo(new SortedRows(Stem.of(prefix)));
  }

  /** Drops every row from {@code from} up to but not {@code to}. */
  void clear(Key from, Key to) {
    RowSet all = rows();
    if (prefix.isIn(from, to) && !to.isBelow(end)) {
      rows = new SortedRows(Stem.of(prefix));
    } else {
      all.clear(from, to);
    }
  }

  private static boolean isCommon(Key prefix) {
    return prefix.length() <= 2;
  }

  private void hashIfScattered() {
    if (!needsOrder
        && rows instanceof SortedRows sorted
        && sorted.scatteredPuts() >= SCATTERED_PUTS_UNTIL_HASHED
        && sorted.weightBytes() <= CONVERTED_BYTES_MAX) {
      convertTo(new HashedRows(prefix, hash));
    }
  }

  /** The deferred writes stay deferred. */
  private void convertTo(RowSet other) {
    rows.copyTo(other);
    rows = other;
  }
}
