package dev.holdfast.runtime.state;

import dev.holdfast.replication.Tenure;
import dev.holdfast.replication.log.Changes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One object's keys as its turns see them: this turn's writes, over the entries not yet folded,
 * over the store. Only the worker that is running the object may use it.
 */
public final class ObjectState {
  private static final int READS_UNTIL_BUSY = 16;

  private final ShardStore store;
  private final Overlay overlay = new Overlay();

  private long cacheBytesMax;
  private long storeBytesRead;
  private long requestKeyReads;

  private @Nullable RequestKeyFilter requestKeys;

  private Map<Key, Version> written = new LinkedHashMap<>();
  private @Nullable Changes changes;
  private @Nullable Thread worker;
  private @Nullable String writeBan;

  /** Makes the state of an object that has no entry left to fold. */
  public ObjectState(ShardStore store) {
    this.store = store;
  }

  /**
   * Starts a turn on this thread.
   *
   * @param foldedEntries how many of the entries made here the store is known to have
   */
  public void begin(long foldedEntries, long cacheBytesMax) {
    worker = Thread.currentThread();
    this.cacheBytesMax = cacheBytesMax;
    overlay.foldedThrough(foldedEntries);
    overlay.trimTo(cacheBytesMax);
  }

  /** Returns the value of a key, or null. */
  public byte @Nullable [] get(Key key) {
    boolean isRequestKey = Layout.isRequestKey(key);
    if (isRequestKey && requestKeys != null && requestKeys.rulesOut(key)) {
      return null;
    }
    Version known = inMemory(key);
    if (known != null) {
      return known.value();
    }
    var stored = new Version(key, store.get(key));
    storeBytesRead += stored.value() == null ? 0 : stored.value().length;
    if (isRequestKey) {
      // Nearly every one is new, and is never asked for again, so it is not worth keeping.
      requestKeyReads++;
    } else {
      overlay.cache(stored);
      overlay.trimTo(cacheBytesMax);
    }
    return stored.value();
  }

  /** Returns the value of a key if that needs no read of the store, or else null. */
  public byte @Nullable [] peek(Key key) {
    Version known = inMemory(key);
    return known == null ? null : known.value();
  }

  /** Returns the first {@code limit} keys from {@code from} up to but not {@code to}. */
  public List<Map.Entry<Key, byte[]>> scan(Key from, Key to, int limit) {
    requireTurn();
    var newer = new TreeMap<Key, Version>();
    Stream.concat(overlay.unfolded(), written.values().stream())
        .filter(v -> v.key().isIn(from, to))
        .forEachOrdered(v -> newer.put(v.key(), v));
    var rows = new ArrayList<Map.Entry<Key, byte[]>>();
    store.scan(
        from,
        to,
        (key, value) -> {
          storeBytesRead += value.length;
          newer.putIfAbsent(key, new Version(key, value));
          takeRows(newer, key, rows, limit);
          return rows.size() < limit;
        });
    takeRows(newer, to, rows, limit);
    return rows;
  }

  /**
   * Starts a {@link RequestKeyFilter} once the object has shown that it needs one. Call it before
   * the turn writes anything.
   */
  public void filterRequestKeysIfBusy(List<Key> prefixes, Executor workers) {
    if (requestKeys == null && requestKeyReads >= READS_UNTIL_BUSY) {
      requestKeys = new RequestKeyFilter(store, workers, prefixes);
      overlay.unfolded().map(Version::key).filter(Layout::isRequestKey).forEach(requestKeys::add);
    }
  }

  /** Sets a key, or deletes it if {@code value} is null. */
  public void write(Key key, byte @Nullable [] value) {
    requireWritable();
    written.put(key, new Version(key, value));
    if (requestKeys != null && Layout.isRequestKey(key)) {
      requestKeys.add(key);
    }
  }

  /** Like {@link #write}, for a key that no turn ever reads. */
  public void writeUnread(Key key, byte @Nullable [] value) {
    requireWritable();
    log(key, value);
  }

  /** Makes writes fail, for the given reason, or allows them if it is null. Returns the old ban. */
  public @Nullable String banWrites(@Nullable String reason) {
    String before = writeBan;
    writeBan = reason;
    return before;
  }

  /** Throws unless the caller is within a turn of this object. */
  public void requireTurn() {
    if (worker != Thread.currentThread()) {
      throw new IllegalStateException("an object may be used only by its own turns");
    }
  }

  /** Throws unless the caller is within a turn of this object that may write. */
  public void requireWritable() {
    requireTurn();
    if (writeBan != null) {
      throw new IllegalStateException(writeBan + " may not change or send anything");
    }
  }

  /** Returns whether this turn has written. */
  public boolean hasWrites() {
    return changes != null || !written.isEmpty();
  }

  /** Forgets this turn's writes, and any ban on them. */
  public void rollBack() {
    if (!written.isEmpty()) {
      written = new LinkedHashMap<>();
    }
    changes = null;
    writeBan = null;
  }

  /**
   * Ends the turn, and returns its log entry, or null if it wrote nothing.
   *
   * @throws IllegalStateException if the entry is too large; the turn then goes on, to be undone
   */
  public byte @Nullable [] commit() {
    Version[] versions = written.values().toArray(Version[]::new);
    for (Version version : versions) {
      log(version.key(), version.value());
    }
    byte[] entry = changes == null ? null : changes.toBytes();
    if (entry != null) {
      if (entry.length > Tenure.ENTRY_BYTES_MAX) {
        throw new IllegalStateException(
            "a turn may write " + Tenure.ENTRY_BYTES_MAX + " bytes, not " + entry.length);
      }
      overlay.add(versions);
    }
    rollBack();
    worker = null;
    return entry;
  }

  /** Returns roughly how much memory this holds. */
  public long weightBytes() {
    return overlay.weightBytes() + (requestKeys == null ? 0 : requestKeys.weightBytes());
  }

  /** Returns the size of all values that were ever read from the store. */
  public long storeBytesRead() {
    return storeBytesRead;
  }

  private @Nullable Version inMemory(Key key) {
    requireTurn();
    Version version = written.get(key);
    return version != null ? version : overlay.get(key);
  }

  private void log(Key key, byte @Nullable [] value) {
    if (changes == null) {
      changes = new Changes();
    }
    if (value == null) {
      changes.delete(key.bytes());
    } else {
      changes.put(key.bytes(), value);
    }
  }

  private static void takeRows(
      SortedMap<Key, Version> versions, Key through, List<Map.Entry<Key, byte[]>> rows, int limit) {
    while (rows.size() < limit && !versions.isEmpty() && !through.isBelow(versions.firstKey())) {
      Version next = versions.pollFirstEntry().getValue();
      if (next.value() != null) {
        rows.add(Map.entry(next.key(), next.value()));
      }
    }
  }
}
