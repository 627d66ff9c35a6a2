package dev.holdfast.runtime.state;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * What an object has in memory of the keys under one prefix. Its rows start out sorted. They are
 * hashed once the table is written all over and not scanned, and sorted for good if it is after
 * all.
 *
 * <p>A table that is much written and seldom read is not worth keeping. Its writes then only
 * <em>pass</em> through a {@link RowRing}, until the store has them.
 */
final class Table {
  private static final int SCATTERED_PUTS_UNTIL_HASHED = 1024;

  /** One turn pays for a change of form, so a larger table keeps its form or is evicted first. */
  static final int CONVERTED_BYTES_MAX = 2 << 20;

  /** A table that has had fewer is in the processor's cache, or too small to pay for the room. */
  private static final int PUTS_UNTIL_DEFERRED = 256;

  /** Writes begin to pass once the unread ones are so many times what makes a table busy. */
  private static final int UNREAD_UNTIL_PASSING = 64;

  /** Reading a row from the store costs about what passing saves so many writes. */
  private static final int PUTS_PER_READ = 16;

  private static final int KEPT_BYTES_PER_BUSY_ROW = 256;
  private static final int EMPTY_BYTES = 256;
  private static final int BOUNDS_BYTES = 144;
  private static final int READ_AHEAD_BYTES = 512;

  /** All objects share the bounds of the runtime's own tables, of which there are a few dozen. */
  private static final Map<Key, Bounds> COMMON = new ConcurrentSkipListMap<>();

  final Key prefix;
  final Key end;

  /** How many keys were looked for that had no row here, and turned out to be absent. */
  long misses;

  /** Whether a row with a value has ever been left to the store. */
  boolean hasEvicted;

  /** What the store had when its passing writes were last looked at, to see which may leave. */
  long checkedAtApplied;

  /** The stamp of its latest write. */
  long lastWrite;

  @Nullable TableFilter filter;
  @Nullable ReadAhead readAhead;
  @Nullable ReadAround readAround;

  /** While writes pass: no value in memory is below this, so a queue's empty front stays known. */
  Key passingFrom = Layout.END;

  private final KeyHash hash;
  private RowSet rows;
  private @Nullable DeferredWrites deferred;

  /** While writes pass: those that came after all the rows. None is deferred then. */
  private @Nullable RowRing passing;

  /** The writes since the last scan, less those that its reads would have made up for. */
  private int unreadPuts;

  private final int busyRows;
  private final boolean hasRequestKeys;
  private int puts;
  private boolean needsOrder;
  private long weighedBytes;

  // A request's key is looked for in the ring and the filter, and is then added to both.
  private @Nullable Key lastHashed;
  private long lastHash;

  private record Bounds(Stem stem, Key end) {
    Bounds(Key prefix) {
      this(Stem.of(prefix), prefix.end());
    }
  }

  Table(Key prefix, KeyHash hash, int busyRows) {
    this.busyRows = busyRows;
    hasRequestKeys = Layout.isRequestKey(prefix);
    this.hash = hash;
    Bounds bounds =
        isCommon(prefix) ? COMMON.computeIfAbsent(prefix, Bounds::new) : new Bounds(prefix);
    this.prefix = bounds.stem.shared();
    end = bounds.end;
    rows = new SortedRows(bounds.stem);
  }

  /** Returns the rows, once all writes are among them. It takes the table to be read in earnest. */
  RowSet rows() {
    unreadPuts = 0;
    RowRing ring = passing;
    if (ring != null) {
      for (long record = ring.first(); record != RowRing.NONE; record = ring.next(record)) {
        hashIfScattered();
        rows.put(ring.key(record), ring.value(record), ring.mark(record), Section.STORED);
      }
      passing = null;
    }
    return settledRows();
  }

  boolean hasWritesBesideRows() {
    return passing != null || (deferred != null && !deferred.isEmpty());
  }

  boolean isPassing() {
    return passing != null;
  }

  boolean keepsManyWrites() {
    return passing == null && puts >= busyRows;
  }

  /** Does what {@link RowSet#get} does. */
  byte @Nullable [] get(Key key) {
    byte[] value = RowSet.UNKNOWN;
    if (passing != null) {
      long record = passing.mayHave(key) ? passing.find(key, hashOf(key)) : RowRing.NONE;
      if (record != RowRing.NONE) {
        return passing.value(record);
      }
    } else if (deferred != null) {
      value = deferred.get(key);
    }
    return value == RowSet.UNKNOWN ? rows.get(key) : value;
  }

  /** Returns whether its filter knows that the store lacks a key. */
  boolean rulesOut(Key key) {
    return filter != null && filter.rulesOut(key, hashOf(key));
  }

  @SuppressWarnings("ReferenceEquality")
  private long hashOf(Key key) {
    if (key != lastHashed) {
      lastHash = hash.of(key);
      lastHashed = key;
    }
    return lastHash;
  }

  /** Loads what {@link #get} and the filter would for some of its keys. */
  void prefetch(Key[] keys, int count) {
    if (passing == null) {
      rows.prefetch(keys, count, new int[count]);
      return;
    }
    long[] hashes = hash.ofAll(keys, count);
    passing.prefetchBuckets(hashes);
    if (filter != null) {
      filter.prefetch(hashes);
    }
  }

  /**
   * Notes a read that needs the store while writes pass, and returns whether there have been too
   * many for that. A request key is left to the store however often it is read.
   */
  boolean noteRead() {
    unreadPuts = hasRequestKeys ? unreadPuts : Math.max(0, unreadPuts - PUTS_PER_READ);
    return unreadPuts == 0;
  }

  /** Returns whether the store has the oldest passing writes, and so all the rows too. */
  boolean hasPassed(long applied, boolean evenTheLatest) {
    return passing != null
        && (evenTheLatest || passing.hasMoreThan(keptBytes()))
        && passing.firstChunkStamp() < applied;
  }

  /** Takes a new filter. Passing writes join it as they come, and other rows as they leave. */
  void setFilter(TableFilter made) {
    if (passing != null) {
      passing.addAllTo(made);
    }
    filter = made;
  }

  /** Returns false if the rows that {@link #dropPassed} will drop are too many for one turn. */
  boolean addRowsTo(TableFilter into) {
    boolean areFew = rows.weightBytes() <= CONVERTED_BYTES_MAX;
    if (areFew) {
      rows.addAll(into);
    }
    return areFew;
  }

  /** Drops those writes, and the rows, which they may have put out of date. */
  void dropPassed() {
    if (!rows.isEmpty()) {
      rows = new SortedRows(Stem.of(prefix));
    }
    Objects.requireNonNull(passing).dropFirstChunk();
  }

  long weightBytes() {
    return EMPTY_BYTES
        + (isCommon(prefix) ? 0 : BOUNDS_BYTES)
        + (deferred == null ? 0 : DeferredWrites.WEIGHT_BYTES)
        + (readAhead == null ? 0 : READ_AHEAD_BYTES)
        + (passing == null ? 0 : passing.weightBytes())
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
    if (stamp != Section.STORED && ++unreadPuts >= putsUntilPassing()) {
      unreadPuts = putsUntilPassing();
      // Deferred writes of one cell replace each other, which is cheaper still.
      if (passing == null && !prefix.equals(Layout.CELLS)) {
        var _ = settledRows();
        deferred = null;
        puts = 0;
        passingFrom = leastKey();
        passing = new RowRing(hash);
      }
    }
    if (passing != null) {
      if (stamp != Section.STORED || get(key) == RowSet.UNKNOWN) {
        if (value != null && key.isBelow(passingFrom)) {
          passingFrom = key;
        }
        if (filter != null && value != null) {
          filter.add(hashOf(key)); // A new key has just been looked for, so its word is at hand.
        }
        // Any rows must be stored by the time that the first chunk leaves.
        passing.keepUntil(passing.add(key, hashOf(key), value, stamp), lastWrite);
      }
      return reweigh();
    }
    if (deferred == null && ++puts == PUTS_UNTIL_DEFERRED) {
      deferred = new DeferredWrites();
    }
    if (deferred == null || stamp == Section.STORED || !DeferredWrites.takes(value)) {
      hashIfScattered();
      settledRows().put(key, value, stamp, applied);
      return reweigh();
    }
    boolean wasFull = deferred.isFull();
    if (wasFull) {
      var _ = settledRows();
    }
    deferred.add(key, value, stamp, applied);
    return wasFull ? reweigh() : 0;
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

  private Key leastKey() {
    if (!(rows instanceof SortedRows sorted)) {
      return prefix;
    }
    var first = new Rows(1);
    sorted.scan(prefix, end, first);
    return first.isFull() ? first.list().getFirst().getKey() : end;
  }

  /** Most repeats of a request come at once, and every refusal reads the same few templates. */
  private int keptBytes() {
    return hasRequestKeys ? KEPT_BYTES_PER_BUSY_ROW * busyRows : 0;
  }

  /** A request key is seldom read again, so it is worth no room once the store has it. */
  private int putsUntilPassing() {
    return hasRequestKeys ? busyRows : UNREAD_UNTIL_PASSING * busyRows;
  }

  /** Returns the rows with any deferred writes, but none that passes. This counts as no read. */
  RowSet settledRows() {
    if (deferred != null && !deferred.isEmpty()) {
      hashIfScattered();
      deferred.applyTo(rows);
    }
    return rows;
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
