package dev.holdfast.runtime.state;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * What an object has in memory of the keys under one prefix. Its rows start out sorted. They are
 * hashed once the table is written all over and not scanned, and sorted for good if it is after
 * all.
 *
 * <p>A table that is long written and never read is not worth keeping. Its writes are then set
 * aside until the store has them, and a read finds only those that it has not.
 */
final class Table {
  private static final int SCATTERED_PUTS_UNTIL_HASHED = 1024;

  /** One turn pays for a change of form, so a larger table keeps its form or is evicted first. */
  static final int CONVERTED_BYTES_MAX = 2 << 20;

  /** A table that has had fewer is in the processor's cache, or too small to pay for the room. */
  private static final int PUTS_UNTIL_DEFERRED = 256;

  private static final int UNREAD_PUTS_MAX = 1 << 15;

  /** The next read pays for these batches, which takes about a millisecond. */
  private static final int SET_ASIDE_MAX = 128;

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

  /** The stamp of its latest write. */
  long lastWrite;

  @Nullable TableFilter filter;
  @Nullable ReadAhead readAhead;
  @Nullable ReadAround readAround;

  private final KeyHash hash;
  private RowSet rows;
  private @Nullable DeferredWrites deferred;

  /** Batches of writes that came after all the rows and before the deferred ones, oldest first. */
  private @Nullable ArrayDeque<DeferredWrites> setAside;

  /** Since the last read. */
  private long unreadPuts;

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
    if (deferred != null && hasDeferredWrites()) {
      applySetAside(0);
      hashIfScattered();
      deferred.applyTo(rows);
    }
    return rows;
  }

  /** Returns whether asking for the {@link #rows} now would cut no batch of writes short. */
  boolean isBetweenBatches() {
    return deferred == null || deferred.isEmpty() || deferred.isFull();
  }

  boolean hasDeferredWrites() {
    return deferred != null && (!deferred.isEmpty() || setAside != null);
  }

  /** Does what {@link RowSet#get} does. */
  byte @Nullable [] get(Key key) {
    noteRead();
    applySetAside(0);
    byte[] value = deferred == null ? RowSet.UNKNOWN : deferred.get(key);
    return value == RowSet.UNKNOWN ? rows.get(key) : value;
  }

  void noteRead() {
    unreadPuts = 0;
  }

  /** Returns whether the store has a batch that was set aside, and so all the rows too. */
  boolean hasStoredUnread(long applied) {
    return setAside != null && setAside.element().areStored(applied);
  }

  /** Drops that batch, and the rows, which it may have put out of date. */
  void dropUnread() {
    rows = new SortedRows(Stem.of(prefix));
    removeSetAside();
  }

  long weightBytes() {
    return EMPTY_BYTES
        + (isCommon(prefix) ? 0 : BOUNDS_BYTES)
        + (deferred == null ? 0 : DeferredWrites.WEIGHT_BYTES)
        + (setAside == null ? 0 : setAside.size() * DeferredWrites.WEIGHT_BYTES)
        + rows.weightBytes();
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

  /** Does what {@link RowSet#put} does, now or later. Returns what {@link #reweigh} does, or 0. */
  long put(Key key, byte @Nullable [] value, long stamp, long applied) {
    if (deferred == null && ++puts == PUTS_UNTIL_DEFERRED) {
      deferred = new DeferredWrites();
    }
    unreadPuts++;
    if (deferred == null || stamp == Section.STORED || !DeferredWrites.takes(value)) {
      hashIfScattered();
      rows().put(key, value, stamp, applied);
      return reweigh();
    }
    if (!deferred.isFull()) {
      deferred.add(key, value, stamp, applied);
      return 0;
    }
    if (unreadPuts <= UNREAD_PUTS_MAX) {
      var _ = rows();
    } else {
      var batches = setAside == null ? new ArrayDeque<DeferredWrites>(SET_ASIDE_MAX + 1) : setAside;
      var next = new DeferredWrites();
      batches.add(deferred);
      setAside = batches;
      deferred = next;
      applySetAside(SET_ASIDE_MAX);
    }
    deferred.add(key, value, stamp, applied);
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

  private void applySetAside(int left) {
    while (setAside != null && setAside.size() > left) {
      hashIfScattered();
      setAside.element().applyTo(rows);
      removeSetAside();
    }
  }

  private void removeSetAside() {
    if (setAside != null && setAside.size() > 1) {
      setAside.remove();
    } else {
      setAside = null;
    }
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
