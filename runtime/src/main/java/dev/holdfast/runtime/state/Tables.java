package dev.holdfast.runtime.state;

import dev.holdfast.runtime.port.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One object's committed rows: those that it has lately written or read, over the store. They
 * include every write that the store may not have yet, and outlive the object's instance. Otherwise
 * a rebuilt show would read a stale store, and sell a seat twice.
 *
 * <p>A row in memory is the truth. For any other key the store is, but it is not asked if the key
 * lies in a <em>known range</em>, in which every value is in memory, or if a filter rules it out.
 * So what a scan has once stepped over, deleted rows included, costs nothing again.
 *
 * <p>Only a write that the store lacks may keep memory beyond the cache's bound. What was read can
 * always be evicted, or else is not kept, so a turn may read any amount.
 */
final class Tables {
  /** A scan that goes on from a known range takes this many small rows, to save later seeks. */
  private static final int READ_AHEAD_ROWS = 16;

  private static final int READ_AHEAD_BYTES = 4 << 10;
  // What one window of a table's ReadAhead may take: a part of the cache, and no more than this.
  private static final int WINDOW_PART = 32;
  private static final int WINDOW_BYTES_MAX = 64 << 10;

  private static final int LOADED_CELLS_BYTES = 64 << 10;
  private static final int MISSES_UNTIL_FILTER = 16;

  private static final int INNER_RANGES_MAX = 64;
  private static final int SCANS_PER_KEPT = 8;
  private static final int FEW_REQUEST_KEYS = 48;
  private static final int FEW_REQUEST_KEYS_BYTES = 8 << 10;

  private final ObjectStore store;
  private final KeyHash hash;
  private final Executor workers;
  private final KeyRangeSet known = new KeyRangeSet();
  private final List<TableFilter> filters = new ArrayList<>();

  private final TableList tables = new TableList();

  /** Its rows in the store are none of these tables'. */
  YoungRows young = YoungRows.EMPTY;

  int busyRows = Limits.BUSY_ROWS_MAX;

  private long rowBytes;
  private long rowBytesMax = Long.MAX_VALUE;
  private long filterBytesMax = Long.MAX_VALUE;

  /** The store has every row whose stamp is below this. */
  private long applied = Section.stampAfter(0);

  private @Nullable PendingClears clears;

  private long lastWrite;
  private long scansOfEvicted;

  // A search that finds too few rows to evict has looked at them all, so the next waits for either.
  private long retryAtApplied;
  private long retryAtBytes;

  private Key evictedUpTo = Layout.END;

  Tables(ObjectStore store, KeyHash hash, Executor workers) {
    this.store = store;
    this.hash = hash;
    this.workers = workers;
  }

  /**
   * Reads the object's head and cells in one scan, and its first few marks and entries too. A floor
   * ends the scan, since many deleted rows may follow. Returns whether there was any row.
   */
  boolean load(LoadImage image) {
    var load =
        new Predicate<Rows>() {
          private int entries;

          @Override
          public boolean test(Rows read) {
            Key last = read.list().getLast().getKey();
            return last.isBelow(Layout.FLOORS)
                ? read.bytes() >= LOADED_CELLS_BYTES
                : last.startsWith(Layout.FLOORS)
                    || ++entries == READ_AHEAD_ROWS
                    || read.bytes() >= READ_AHEAD_BYTES;
          }
        };
    return read(image::load, Layout.STATE, Layout.STATE.end(), load);
  }

  void limitFilters(long bytesMax) {
    filterBytesMax = bytesMax;
  }

  /** Notes how many sections the store has, and comes down to {@code bytesMax} if it can. */
  void advance(long appliedSections, long bytesMax) {
    applied = Section.stampAfter(appliedSections);
    rowBytesMax = bytesMax;
    if (clears != null && !clears.advance(applied)) {
      clears = null;
    }
    trim();
    for (int i = 0; i < filters.size(); i++) {
      filters.get(i).beforeTurn(store, workers);
    }
    trimFilters();
  }

  long rowBytesMax() {
    return rowBytesMax;
  }

  RowRing newRing() {
    return new RowRing(hash);
  }

  byte @Nullable [] get(Key key) {
    Table table = tables.find(key);
    if (table == null) {
      return known.contains(key) ? null : read(tableOf(key), key);
    }
    byte[] value = table.get(key);
    if (value == RowSet.UNKNOWN) {
      return getUnknown(table, key);
    }
    if (!table.isPassing()) {
      var _ = table.noteRead();
    }
    if (table.readAhead != null) {
      scanAhead(table, table.readAhead, table.readAhead.afterHit(key));
    }
    return value;
  }

  /**
   * Returns whether a key has no value, and no write that the store may lack.
   *
   * @param mayBeStored false spares any look at the store
   */
  boolean isBlank(Key key, boolean mayBeStored) {
    Table table = tableOf(key);
    return table.get(key) == RowSet.UNKNOWN && (!mayBeStored || getUnknown(table, key) == null);
  }

  private byte @Nullable [] getUnknown(Table table, Key key) {
    if (table.rulesOut(key) || known.contains(key)) {
      table.misses++;
      return null;
    }
    if (table.misses == 1 && Layout.isRequestKey(key)) {
      // An object that is used twice will be again, and most have so few keys that one read has
      // all.
      table.misses++;
      var _ =
          read(
              table.prefix,
              table.end,
              read ->
                  read.list().size() >= FEW_REQUEST_KEYS || read.bytes() >= FEW_REQUEST_KEYS_BYTES);
      return get(key);
    }
    return read(table, key);
  }

  /** See {@link ObjectState#prefetch}. Keys outside the first one's table are left out. */
  void prefetch(Key[] keys, int count) {
    Table table = count == 0 ? null : tables.find(keys[0]);
    if (table != null) {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        if (keys[i].startsWith(table.prefix)) {
          keys[kept++] = keys[i];
        }
      }
      table.prefetch(keys, kept);
    }
  }

  boolean keepsManyWritesAt(Key key) {
    Table table = tables.find(key);
    return table != null && table.keepsManyWrites();
  }

  boolean isStored(long stamp) {
    return stamp < applied;
  }

  /** Returns what a key probably holds. It keeps nothing, so it is safe for rows only logged. */
  byte @Nullable [] peek(Key key) {
    Table table = tables.find(key);
    byte[] value = table == null ? RowSet.UNKNOWN : table.get(key);
    return value != RowSet.UNKNOWN ? value : known.contains(key) ? null : store.get(key);
  }

  /** Returns the size of the store's rows under a prefix, as far as one scan goes. */
  long storedBytesUnder(Key prefix) {
    var rows = new Rows(Integer.MAX_VALUE);
    scanStore(prefix, prefix.end(), rows::add);
    return rows.bytes();
  }

  /** Returns whether a key has a value in memory. */
  boolean holds(Key key) {
    Table table = tables.find(key);
    byte[] value = table == null ? null : table.get(key);
    return value != null && value != RowSet.UNKNOWN;
  }

  /** Returns the first rows of a range within one kind. */
  Rows scan(Key from, Key to, int limit) {
    var rows = new Rows(limit);
    for (Key next = from; !rows.isFull() && next.isBelow(to); ) {
      Key bound = known.nextBound(next).min(to);
      if (known.contains(next)) {
        next = scanKnown(next, bound, rows);
      } else if (passesBy(next, to)) {
        scanStore(next, bound, rows::add);
        next = bound;
      } else {
        boolean goesOn = known.isBound(next);
        var _ = read(next, bound, read -> rows.wouldBeFullWith(read) && (!goesOn || isAmple(read)));
      }
    }
    trim();
    return rows;
  }

  /** Returns how far a scan can go from a key without reading the store. */
  Key knownFrom(Key key) {
    return known.contains(key) ? known.nextBound(key) : key;
  }

  /** Notes that the store had no row in a range when the object was loaded. */
  void knownEmpty(Key from, Key to) {
    for (Table table : tables.between(from, to)) {
      if (table.hasEvicted) {
        return;
      }
    }
    if (from.isBelow(to) && !known.containsAll(from, to)) {
      known.add(from, to);
    }
  }

  /** Commits a write, as {@link Table#put} does. */
  void put(Key key, byte @Nullable [] value, long stamp) {
    lastWrite = stamp;
    Table table = tableOf(key);
    table.lastWrite = Math.max(table.lastWrite, stamp);
    if (table.isPassing()) {
      // Each new request key is looked for, and what is known of them is about to be forgotten.
      if (table.filter == null && table.misses >= MISSES_UNTIL_FILTER && Layout.isRequestKey(key)) {
        addFilter(table, known.containsAll(table.prefix, table.end) ? null : table.prefix);
      }
      if (table.checkedAtApplied != applied) {
        dropPassed(table, false);
        table.checkedAtApplied = applied;
      }
    }
    put(table, key, value, stamp);
  }

  private void put(Table table, Key key, byte @Nullable [] value, long stamp) {
    rowBytes += table.put(key, value, stamp, applied);
  }

  /** Commits the deletion of every key under a prefix. */
  void clear(Key prefix, long stamp) {
    Key end = prefix.end();
    for (Table table : tables.between(prefix, end)) {
      table.clear(prefix, end);
      rowBytes += table.reweigh();
    }
    known.add(prefix, end);
    clears = clears == null ? new PendingClears() : clears;
    clears.add(prefix, stamp);
  }

  long weightBytes() {
    return rowBytes + known.weightBytes() + filterBytes() + young.weightBytes();
  }

  /**
   * Returns whether a scan is to read the store and keep nothing. In a table that has outgrown the
   * cache, most scans would only push out each other's rows. One in a few is kept, so that a range
   * which is read often still gets in. So is any at the front of a queue.
   */
  private boolean passesBy(Key from, Key to) {
    Table table = tables.find(from);
    return table != null
        && table.hasEvicted
        && rowBytes > rowBytesMax / 2
        && table.lastWrite < applied
        && table.prefix.isBelow(from)
        && !table.end.isBelow(to)
        && !known.isBound(from)
        && hash.of(from.number(++scansOfEvicted)) % SCANS_PER_KEPT != 0;
  }

  /** Adds the rows of a known range, and returns where the scan is to go on. */
  private Key scanKnown(Key from, Key to, Rows into) {
    for (Table table : tables.between(from, to)) {
      if (into.isFull()) {
        break;
      }
      if (!(rowsOf(table) instanceof SortedRows sorted)) {
        sort(table);
        return from.max(table.prefix); // Less may be known now.
      }
      sorted.scan(from, to, into);
    }
    return to;
  }

  private void sort(Table table) {
    if (table.weightBytes() > Table.CONVERTED_BYTES_MAX) {
      for (int left = 2 * rowsOf(table).partCount(); left > 0; left--) {
        evictNext(table);
      }
    }
    table.sort();
    rowBytes += table.reweigh();
  }

  private RowSet rowsOf(Table table) {
    boolean grows = table.hasWritesBesideRows();
    RowSet rows = table.rows();
    rowBytes += grows ? table.reweigh() : 0;
    return rows;
  }

  long filterBytes() {
    long bytes = 0;
    for (int i = 0; i < filters.size(); i++) {
      bytes += filters.get(i).weightBytes();
    }
    return bytes;
  }

  private byte @Nullable [] read(Table table, Key key) {
    byte[] stored =
        young.hides(key) || (clears != null && clears.ranges().contains(key))
            ? null
            : store.get(key);
    if (stored == null && ++table.misses >= MISSES_UNTIL_FILTER && Layout.isLabelled(key)) {
      if (table.filter == null) {
        addFilter(table, table.prefix);
      } else {
        table.filter.onMiss();
      }
    }
    if (stored != null || !Layout.isRequestKey(key)) {
      if (table.noteRead() && table.isPassing()) {
        var _ = rowsOf(table);
      }
      if (mayCacheIn(table)) {
        cache(table, key, stored);
        trim();
      }
    }
    if (stored != null && !Layout.isRequestKey(key)) {
      table.readAhead = table.readAhead == null ? new ReadAhead() : table.readAhead;
      scanAhead(table, table.readAhead, table.readAhead.afterRead(key));
      scanAround(table, key);
    }
    return stored;
  }

  private void scanAhead(Table table, ReadAhead ahead, ReadAhead.@Nullable Window window) {
    if (window != null) {
      scanWindow(table, window, ahead::onScanned);
    }
  }

  private void scanAround(Table table, Key key) {
    table.readAround = table.readAround == null ? new ReadAround() : table.readAround;
    ReadAhead.Window window = table.readAround.afterRead(key);
    if (window != null) {
      scanWindow(table, window, (_, _) -> {});
    }
  }

  private void scanWindow(Table table, ReadAhead.Window window, ObjIntConsumer<Key> onScanned) {
    Key from = knownFrom(window.from().max(table.prefix));
    Key to = known.nextBound(from).min(window.to()).min(table.end);
    if (from.isBelow(to) && mayCacheIn(table)) {
      var read = new Rows(window.rows());
      long bytesMax = Math.min(rowBytesMax / WINDOW_PART, WINDOW_BYTES_MAX);
      scanStore(
          from, to, (key, value) -> read.add(key, value) && !read.endIf(read.bytes() >= bytesMax));
      read.list().forEach(row -> cache(table, row.getKey(), row.getValue()));
      onScanned.accept(read.reached(to), read.list().size());
      trim();
    }
  }

  /**
   * Reads from the store until it has enough, and knows that range. Returns whether it had rows.
   */
  private boolean read(Key from, Key to, Predicate<Rows> isEnough) {
    return read(visitor -> scanStore(from, to, visitor), from, to, isEnough);
  }

  private boolean read(
      Consumer<BiPredicate<Key, byte[]>> scan, Key from, Key to, Predicate<Rows> isEnough) {
    var read = new Rows(Integer.MAX_VALUE);
    scan.accept((key, value) -> read.add(key, value) && !read.endIf(isEnough.test(read)));
    for (Map.Entry<Key, byte[]> row : read.list()) {
      cache(tableOf(row.getKey()), row.getKey(), row.getValue());
    }
    known.add(from, read.reached(to));
    return !read.list().isEmpty();
  }

  private void scanStore(Key from, Key to, BiPredicate<Key, byte[]> visitor) {
    KeyRangeSet cleared = clears == null ? null : clears.ranges();
    for (Key next = from; next.isBelow(to); ) {
      Key bound = cleared == null ? to : cleared.nextBound(next).min(to);
      if ((cleared == null || !cleared.contains(next))
          && !store.scan(
              next, bound, (key, value) -> young.hides(key) || visitor.test(key, value))) {
        return;
      }
      next = bound;
    }
  }

  /** What joins passing writes stays for as long as they do, which no eviction can shorten. */
  private boolean mayCacheIn(Table table) {
    return !table.isPassing() || rowBytes <= rowBytesMax;
  }

  private static boolean isAmple(Rows read) {
    return read.list().size() >= READ_AHEAD_ROWS || read.bytes() >= READ_AHEAD_BYTES;
  }

  private void cache(Table table, Key key, byte @Nullable [] value) {
    put(table, key, value, Section.STORED);
  }

  private void trim() {
    if (rowBytes > rowBytesMax && (applied >= retryAtApplied || rowBytes > retryAtBytes)) {
      evictFromLargest();
      trimFilters();
    }
    if (known.count() > INNER_RANGES_MAX + 2 * tables.size()) {
      known.removeIf(this::isInsideOneTable);
    }
  }

  private void trimFilters() {
    while (filterBytes() > filterBytesMax) {
      Collections.max(filters, Comparator.comparingLong(TableFilter::weightBytes)).giveUp();
    }
  }

  private void evictFromLargest() {
    var bySize = new ArrayList<>(tables.all());
    bySize.sort(Comparator.comparingLong(Table::weightBytes).reversed());
    for (Table table : bySize) {
      dropPassed(table, true);
      int parts = table.isPassing() ? 0 : table.settledRows().partCount();
      rowBytes += table.reweigh();
      for (int left = 2 * parts; left > 0 && rowBytes > rowBytesMax; left--) {
        evictNext(table);
      }
      if (rowBytes <= rowBytesMax) {
        return;
      }
    }
    retryAtApplied = applied + Math.max(1, (lastWrite - applied) / 8);
    retryAtBytes = rowBytes + rowBytes / 8;
  }

  /** The rows go last, as they do in an eviction. */
  private void dropPassed(Table table, boolean evenTheLatest) {
    while (table.hasPassed(applied, evenTheLatest)) {
      addFilterIfMissed(table);
      if (table.filter != null && !table.addRowsTo(table.filter)) {
        filters.remove(table.filter);
        table.filter = null;
      }
      table.hasEvicted = true;
      if (table.passingFrom.isBelow(table.end)) {
        known.remove(table.passingFrom, table.end);
      }
      table.dropPassed();
      rowBytes += table.reweigh();
    }
  }

  private void evictNext(Table table) {
    int part = table.settledRows().nextToEvict(applied);
    if (part >= 0) {
      evict(table, table.settledRows(), part);
    }
  }

  /** The rows go last, so that an overflow of the stack cannot leave them taken for absent. */
  private void evict(Table table, RowSet rows, int part) {
    RowSet.Span span = rows.evictable(part, applied);
    if (span != null) {
      addFilterIfMissed(table);
      if (table.filter != null) {
        rows.addEvictable(part, applied, table.filter);
      }
      table.hasEvicted = true;
      forget(table, span.from(), span.to());
    }
    rows.evict(part, applied);
    rowBytes += table.reweigh();
  }

  /** Comes before any row is left to the store, while that takes no read. */
  private void addFilterIfMissed(Table table) {
    if (table.filter == null
        && table.misses >= MISSES_UNTIL_FILTER
        && known.containsAll(table.prefix, table.end)) {
      addFilter(table, null);
    }
  }

  /** Takes a range out of the known ones, without leaving a sliver after the last that was. */
  private void forget(Table table, Key from, Key to) {
    if (!table.isSorted() || Layout.isRequestKey(from)) {
      known.remove(table.prefix, table.end);
      return;
    }
    boolean follows =
        evictedUpTo.isIn(table.prefix, from)
            && known.isBound(evictedUpTo)
            && known.containsAll(evictedUpTo, from);
    known.remove(follows ? evictedUpTo : from, to);
    evictedUpTo = to;
  }

  /**
   * What is known of a table's ends is worth most: a queue empties at one, and grows at the other.
   */
  private boolean isInsideOneTable(Key from, Key to) {
    Table table = tables.find(from);
    return table != null && table.prefix.isBelow(from) && to.isBelow(table.end);
  }

  private void addFilter(Table table, @Nullable Key unread) {
    var filter = new TableFilter(hash, unread, table.end);
    filters.add(filter);
    table.setFilter(filter);
  }

  private Table tableOf(Key key) {
    Table table = tables.find(key);
    return table == null ? addTable(key) : table;
  }

  private Table addTable(Key key) {
    if (Layout.isRequestKey(key)) {
      dropRequestKeysBefore(Layout.generationOf(key) - 1);
    }
    var table = new Table(Layout.tableOf(key), hash, busyRows);
    rowBytes += table.reweigh();
    tables.add(table);
    return table;
  }

  private void dropRequestKeysBefore(long generation) {
    for (Table table : tables.all()) {
      if (Layout.isRequestKey(table.prefix) && Layout.generationOf(table.prefix) < generation) {
        known.remove(table.prefix, table.end);
        filters.remove(table.filter);
        rowBytes += table.reweigh() - table.weightBytes();
        tables.remove(table);
      }
    }
  }
}
