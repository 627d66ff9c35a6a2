package dev.holdfast.runtime.state;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the present turn has written, over the object's committed {@link Tables}. Nothing else knows
 * of these writes until the turn commits, so undoing it is forgetting them.
 */
final class Writes {
  /** The rest of their entry is for what feeds note of any write. */
  private static final int COPIES_BYTES_MAX = Ownership.ENTRY_BYTES_MAX - (64 << 10);

  private final Tables tables;
  private final Section section;
  private final TurnRows rows = new TurnRows();

  /** The writes that only the log gets. */
  private final List<LoggedRows> logged = new ArrayList<>(0);

  private int loggedBytes;

  /** The prefixes under which all committed rows are deleted. The {@link #rows} came later. */
  private List<Key> cleared = List.of();

  private long bytes;
  private boolean overflowed;

  /** The writes that could be saved without the others. Few turns have any. */
  private @Nullable Map<Key, Copy> copies;

  private record Copy(List<Key> spares, byte[] value) {}

  /** How many changes have begun and not ended. A stack can overflow in the middle of any. */
  private int unfinished;

  // What the last scan found empty, so that a turn which drains a queue passes each deletion once.
  private Key emptyFrom = Layout.END;
  private Key emptyTo = Layout.END;

  Writes(Tables tables, Section section) {
    this.tables = tables;
    this.section = section;
  }

  void beginChange() {
    unfinished++;
  }

  void endChange() {
    unfinished--;
  }

  boolean isTorn() {
    return unfinished > 0;
  }

  boolean isEmpty() {
    return rows.isEmpty() && loggedBytes == 0 && cleared.isEmpty();
  }

  long sizeBytes() {
    return section.headerBytes() + bytes;
  }

  /** Returns a view of the single writes from {@code from} up to but not {@code to}. */
  SortedMap<Key, byte @Nullable []> between(Key from, Key to) {
    return rows.sorted().subMap(from, to);
  }

  boolean hasAnyUnder(Key prefix) {
    for (int i = 0; i < cleared.size(); i++) {
      if (cleared.get(i).startsWith(prefix)) {
        return true;
      }
    }
    return rows.hasUnder(prefix, true) || clearedOver(prefix) != null;
  }

  /** Returns whether the key has been set or deleted. */
  boolean has(Key key) {
    return rows.get(key) != RowSet.UNKNOWN || clearedOver(key) != null;
  }

  /** See {@link ObjectState#entryLikelyReadAgain}. */
  @Nullable Key firstKeptEntry() {
    return rows.firstListed(key -> Layout.isInAMap(key) && tables.keepsManyWritesAt(key));
  }

  boolean hasPutUnder(Key prefix) {
    return rows.hasUnder(prefix, false);
  }

  byte @Nullable [] get(Key key) {
    byte[] value = rows.get(key);
    if (value != RowSet.UNKNOWN) {
      return value;
    }
    return clearedOver(key) != null ? null : tables.get(key);
  }

  Rows scan(Key from, Key to, int limit) {
    if (cleared.isEmpty() && !rows.hasAnyIn(from, to)) {
      return tables.scan(from, to, limit);
    }
    var found = new Rows(limit);
    Key next = from.isIn(emptyFrom, emptyTo) ? emptyTo : from;
    while (!found.isFull() && next.isBelow(to)) {
      Rows committed = tables.scan(next, to, limit - found.list().size());
      Key reached = committed.reached(to);
      Key gone = clearedOver(reached);
      reached = gone == null ? reached : gone.end().min(to);
      merge(committed.list(), between(next, reached), found);
      next = reached;
    }
    emptyTo = found.list().isEmpty() ? next : found.list().getFirst().getKey();
    emptyFrom = from;
    return found;
  }

  /** Replaces any earlier write of the key. */
  void put(Key key, byte @Nullable [] value) {
    long size = section.sizeOf(key, value);
    // A turn that is far too large to be saved fails before its writes have filled the heap.
    if (bytes + size > 2L * Ownership.ENTRY_BYTES_MAX) {
      throw tooLarge(bytes + size);
    }
    beginChange();
    byte[] earlier = rows.put(key, value);
    bytes += size - (earlier == RowSet.UNKNOWN ? 0 : section.sizeOf(key, earlier));
    if (copies != null) {
      copies.remove(key);
    }
    if (value != null && key.isIn(emptyFrom, emptyTo)) {
      emptyTo = key;
    }
    endChange();
  }

  boolean hasLogged() {
    return loggedBytes > 0;
  }

  /** As {@link Tables#isBlank}, of the turn too. */
  boolean isBlank(Key key, boolean mayBeStored) {
    return !has(key) && tables.isBlank(key, mayBeStored);
  }

  void log(LoggedRows writes, int bytesMax) {
    beginChange();
    logged.add(writes);
    loggedBytes += bytesMax;
    bytes += bytesMax;
    endChange();
  }

  /** See {@link ObjectState#writeCopy}. */
  void putCopy(Key key, List<Key> spares, byte[] value) {
    put(key, value);
    copies = copies == null ? new LinkedHashMap<>() : copies;
    copies.put(key, new Copy(spares, value));
  }

  /** Deletes every key under a prefix, with one range deletion. */
  void clear(Key prefix) {
    beginChange();
    var replaced = between(prefix, prefix.end());
    replaced.forEach((key, value) -> bytes -= section.sizeOf(key, value));
    replaced.clear();
    cleared = Stream.concat(cleared.stream(), Stream.of(prefix)).toList();
    bytes += section.sizeOf(prefix, prefix.end().bytes());
    endChange();
  }

  /** Returns whether a write, or the whole turn, has been refused as too large. */
  boolean hasOverflowed() {
    return overflowed;
  }

  /** Returns as many copies as one entry holds, and at least one if there is any. */
  List<Map.Entry<Key, byte[]>> firstCopies() {
    var first = new ArrayList<Map.Entry<Key, byte[]>>();
    long total = 0;
    for (var placed : (copies == null ? Map.<Key, Copy>of() : copies).entrySet()) {
      // Where the turn writes, its next attempt would destroy the copy.
      Optional<Key> spare =
          placed.getValue().spares.stream()
              .filter(it -> it.equals(placed.getKey()) || !has(it))
              .findFirst();
      if (spare.isEmpty()) {
        continue;
      }
      var copy = Map.entry(spare.get(), placed.getValue().value);
      total += Changes.sizeOf(copy.getKey().bytes(), copy.getValue());
      if (total > COPIES_BYTES_MAX && !first.isEmpty()) {
        break;
      }
      first.add(copy);
    }
    return first;
  }

  /**
   * Returns the most that these writes and {@code moreBytes} add to a section.
   *
   * @throws IllegalStateException if no entry has room for them
   */
  int requireFit(int moreBytes) {
    long total = sizeBytes() + moreBytes;
    if (total > Ownership.ENTRY_BYTES_MAX) {
      throw tooLarge(total);
    }
    return (int) total;
  }

  /** Returns about by how much these writes shrink the store. It may have to read that. */
  long freedBytes() {
    long freed = -loggedBytes;
    for (Key prefix : cleared) {
      freed += tables.storedBytesUnder(prefix);
    }
    for (Map.Entry<Key, byte @Nullable []> row : rows.sorted().entrySet()) {
      Key key = row.getKey();
      byte[] before = clearedOver(key) == null ? tables.peek(key) : null;
      freed += sizeOf(key, before) - sizeOf(key, row.getValue());
    }
    return freed;
  }

  private static long sizeOf(Key key, byte @Nullable [] value) {
    return value == null ? 0 : (long) key.length() + value.length;
  }

  /** Puts the writes into the tables and the open section. */
  void commit() {
    section.log(logged, loggedBytes);
    for (Key prefix : cleared) {
      tables.clear(prefix, section.stamp());
      section.clear(prefix);
    }
    rows.forEach(this::commit);
  }

  /** Forgets the writes. */
  void reset() {
    rows.clear();
    Scratch.empty(logged);
    loggedBytes = 0;
    cleared = List.of();
    unfinished = 0;
    bytes = 0;
    overflowed = false;
    copies = null;
    emptyFrom = Layout.END;
  }

  private void commit(Key key, byte @Nullable [] value) {
    if (Layout.isReadByTurns(key)) {
      tables.put(key, value, section.stamp());
    }
    section.put(key, value);
  }

  private void merge(
      List<Map.Entry<Key, byte[]>> committed, SortedMap<Key, byte @Nullable []> own, Rows into) {
    Iterator<Map.Entry<Key, byte @Nullable []>> writes = own.entrySet().iterator();
    var write = writes.hasNext() ? writes.next() : null;
    for (int i = 0; !into.isFull() && (write != null || i < committed.size()); ) {
      Key older = i < committed.size() ? committed.get(i).getKey() : Layout.END;
      if (write == null || older.isBelow(write.getKey())) {
        byte[] value = committed.get(i++).getValue();
        var _ = clearedOver(older) == null && into.add(older, value);
      } else {
        i += older.equals(write.getKey()) ? 1 : 0;
        byte[] value = write.getValue();
        var _ = value != null && into.add(write.getKey(), value);
        write = writes.hasNext() ? writes.next() : null;
      }
    }
  }

  private @Nullable Key clearedOver(Key key) {
    for (int i = 0; i < cleared.size(); i++) {
      if (key.startsWith(cleared.get(i))) {
        return cleared.get(i);
      }
    }
    return null;
  }

  private IllegalStateException tooLarge(long total) {
    overflowed = true;
    return new IllegalStateException(
        "a turn may write " + Ownership.ENTRY_BYTES_MAX + " bytes, not " + total);
  }
}
