package dev.holdfast.runtime.state;

import java.util.Objects;
import java.util.concurrent.TimeUnit;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * What an object has in memory of the keys under one prefix. Its rows start out sorted. They are
 * hashed once the table is written all over and not scanned, and sorted for good if it is after
 * all.
 *
 * <p>A busy table has its {@link RecentWrites} in front of those rows. If it is long written and
 * never read it is not worth keeping, and a write then stays only until the store has it.
 */
final class Table {
  private static final int SCATTERED_PUTS_UNTIL_HASHED = 1024;

  /** One turn pays for a change of form, so a larger table keeps its form or is evicted first. */
  static final int CONVERTED_BYTES_MAX = 2 << 20;

  /** A table that has had fewer is in the processor's cache, or too small to pay for the room. */
  private static final int PUTS_UNTIL_BUSY = 256;

  private static final int PUTS_PER_PREPARATION = 1024;
  private static final int UNREAD_PUTS_MAX = 1 << 15;

  /** A ring grows until it holds a write for this long, within which most calls are answered. */
  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(1);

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

  private final KeyHash hash;
  private RowSet rows;
  private @Nullable RecentWrites recent;

  /** No stamp among the {@link #rows} is later. */
  private long lastAmongRows;

  // The position and the time at which the ring was last found to have gone round.
  private long lapStart;
  private long lapStartNanos;

  /** Since the last read. */
  private long unreadPuts;

  private long puts;
  private boolean isScanned;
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

  /** Returns the rows, which may lack recent writes. */
  RowSet rows() {
    return rows;
  }

  boolean hasStoredRows(long applied) {
    return lastAmongRows < applied;
  }

  void noteRead() {
    unreadPuts = 0;
  }

  /** Does what {@link RowSet#get} does. */
  byte @Nullable [] get(Key key) {
    noteRead();
    byte[] value = recent == null ? RowSet.UNKNOWN : recent.get(key);
    return value == RowSet.UNKNOWN ? rows.get(key) : value;
  }

  /** Does what {@link SortedRows#scan} does. The table must be sorted. */
  void scan(Key from, Key to, Rows into, long applied) {
    var sorted = (SortedRows) rows;
    isScanned = recent != null;
    noteRead();
    Key clearTo = recent == null ? to : recent.clearFrom(from).min(to);
    if (from.isBelow(clearTo)) {
      sorted.scan(from, clearTo, into);
    }
    if (recent != null && !into.isFull() && clearTo.isBelow(to)) {
      lastAmongRows = lastWrite;
      recent.applyTo(rows, applied);
      sorted.scan(clearTo, to, into);
    }
  }

  /** Returns whether the next write must wait for {@link #grow}, or for the oldest to go. */
  boolean isFull() {
    return recent != null && recent.ring().isFull();
  }

  /** For a full table: returns whether its ring has just gone round, and did so too soon. */
  boolean endsShortLap(long nowNanos) {
    WriteRing ring = recent().ring();
    if (ring.start() < lapStart) {
      return false;
    }
    long nanos = nowNanos - lapStartNanos;
    lapStart = ring.end();
    lapStartNanos = nowNanos;
    return nanos > 0 && nanos < RECENT_NANOS;
  }

  /** Doubles a full table's ring if that stays within a limit, and returns whether it did. */
  boolean grow(long capacityMax) {
    boolean grows = 2L * recent().ring().capacity() <= capacityMax;
    if (grows) {
      recent().grow();
    }
    return grows;
  }

  boolean isUnread() {
    return unreadPuts > UNREAD_PUTS_MAX;
  }

  /** For a full table: returns whether the store has the oldest recent writes. */
  boolean hasStoredOldest(long applied) {
    return recent().ring().stamp(recent().lastOfOldest()) < applied;
  }

  /** Moves a full table's oldest recent writes among its rows. */
  void retireOldest(long applied) {
    long last = recent().lastOfOldest();
    lastAmongRows = Math.max(lastAmongRows, recent().ring().stamp(last));
    hashIfScattered();
    recent().retireThrough(last, rows, applied);
  }

  /** Leaves them to the store instead, which must {@linkplain #hasStoredOldest have them}. */
  void dropOldest(long applied) {
    recent().dropThrough(recent().lastOfOldest(), rows, applied, filter);
  }

  /** Drops all the rows if the store has them. The filter is not told. */
  void dropRowsIfStored(long applied) {
    if (hasStoredRows(applied) && !(isSorted() && rows.isEmpty())) {
      rows = new SortedRows(Stem.of(prefix));
    }
  }

  /** Moves all recent writes among the rows, and does without a ring until it is busy again. */
  void settle(long applied) {
    retireAll(applied);
    recent = null;
    puts = 0;
    lapStart = 0;
  }

  long weightBytes() {
    return EMPTY_BYTES
        + (isCommon(prefix) ? 0 : BOUNDS_BYTES)
        + (recent == null ? 0 : recent.weightBytes())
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
    if (stamp != Section.STORED) {
      lastWrite = stamp;
      unreadPuts++;
      if (recent == null && ++puts >= PUTS_UNTIL_BUSY) {
        recent = new RecentWrites(prefix, hash);
      }
      if (recent != null && WriteRing.takes(key, value)) {
        recent.add(key, value, stamp);
        if (++puts % PUTS_PER_PREPARATION == 0 && isScanned && !isUnread()) {
          lastAmongRows = stamp;
          recent.prepareForScan(rows, applied);
          return reweigh();
        }
        return puts == PUTS_UNTIL_BUSY + 1 ? reweigh() : 0;
      }
      lastAmongRows = stamp;
      if (recent != null && recent.get(key) != RowSet.UNKNOWN) {
        retireAll(applied);
      }
    }
    hashIfScattered();
    rows.put(key, value, stamp, applied);
    return reweigh();
  }

  void sort() {
    needsOrder = true;
    convertTo(new SortedRows(Stem.of(prefix)));
  }

  /** Drops every row from {@code from} up to but not {@code to}. */
  void clear(Key from, Key to, long applied) {
    retireAll(applied);
    if (prefix.isIn(from, to) && !to.isBelow(end)) {
      rows = new SortedRows(Stem.of(prefix));
    } else {
      rows.clear(from, to);
    }
  }

  private static boolean isCommon(Key prefix) {
    return prefix.length() <= 2;
  }

  private RecentWrites recent() {
    return Objects.requireNonNull(recent);
  }

  private void retireAll(long applied) {
    lastAmongRows = lastWrite;
    if (recent != null) {
      recent.retireAll(rows, applied);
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

  
  private void convertTo(RowSet other) {
    rows.copyTo(other);
    rows = other;
  }
}
