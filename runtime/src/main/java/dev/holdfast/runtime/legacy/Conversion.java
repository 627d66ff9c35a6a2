package dev.holdfast.runtime.legacy;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One log entry of a migration, while it is being made. The store has all the earlier ones. */
public final class Conversion {
  /** Each range deletion slows the store's reads until it is compacted, so few rows go singly. */
  private static final int SINGLE_DELETIONS_MAX = 32;

  private final ShardStore store;
  private final Map<Key, byte @Nullable []> written = new LinkedHashMap<>();
  private final Changes entry = new Changes();

  /** Former rows that have been converted, with no other row between them. */
  private final List<Key> run = new ArrayList<>();

  private long writtenBytes;

  Conversion(ShardStore store) {
    this.store = store;
  }

  /** Returns the shard's rows as they were before this entry. */
  public ShardStore store() {
    return store;
  }

  /** Returns the value of a key of the store as this entry leaves it so far, or null. */
  public byte @Nullable [] get(Key key) {
    return written.containsKey(key) ? written.get(key) : store.get(key);
  }

  /** Returns the value of one of an object's keys, or null. */
  public byte @Nullable [] get(ObjectAddress object, Key key) {
    return get(Layout.qualify(object, key));
  }

  /** Sets a key of the store, or deletes it if {@code value} is null. */
  public void write(Key key, byte @Nullable [] value) {
    written.put(key, value);
    writtenBytes += Changes.sizeOf(key.bytes(), value);
  }

  /** Sets one of an object's keys, or deletes it if {@code value} is null. */
  public void write(ObjectAddress object, Key key, byte @Nullable [] value) {
    write(Layout.qualify(object, key), value);
  }

  /** Shows a converter the row that follows the last one in the store. */
  void offer(Converter converter, Key key, byte[] value) {
    if (converter.convert(key, value, this)) {
      run.add(key);
    } else {
      deleteRun();
    }
  }

  boolean isEmpty() {
    return sizeBytes() == 0 && run.isEmpty();
  }

  long sizeBytes() {
    return writtenBytes + entry.sizeBytes();
  }

  /**
   * Returns the entry. A row that filled a former entry leaves no room for its own deletion, so it
   * goes ahead in one more, which does no harm if it is repeated.
   */
  List<byte[]> toEntries() {
    deleteRun();
    var entries = new ArrayList<byte[]>();
    if (sizeBytes() > Ownership.ENTRY_BYTES_MAX) {
      Key largest =
          Collections.max(
              written.keySet(),
              Comparator.comparingLong(key -> Changes.sizeOf(key.bytes(), written.get(key))));
      byte[] value = Objects.requireNonNull(written.remove(largest));
      entries.add(new Changes().put(largest.bytes(), value).toBytes());
    }
    written.forEach((key, value) -> {
      if (value == null) {
        entry.delete(key.bytes());
      } else {
        entry.put(key.bytes(), value);
      }
    });
    entries.add(entry.toBytes());
    return entries;
  }

  private void deleteRun() {
    if (run.size() > SINGLE_DELETIONS_MAX) {
      entry.deleteRange(run.getFirst().bytes(), run.getLast().successor().bytes());
    } else {
      run.forEach(key -> entry.delete(key.bytes()));
    }
    run.clear();
  }
}
