package dev.holdfast.runtime.rig;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One shard's store, which records how it is read. */
public final class MemoryStore implements StoreReader, Changes.Visitor {
  public final List<Key> scannedFrom = new ArrayList<>();

  /** Where each of those scans would have ended. */
  public final Map<Key, Key> scannedTo = new HashMap<>();

  public int gets;
  public int rowsScanned;

  /** The most bytes of values that any one scan has read. */
  public long scanBytesMax;

  public boolean broken;
  public Consumer<Key> beforeGet = _ -> {};
  public Runnable beforeScan = () -> {};
  private final TreeMap<Key, byte[]> rows = new TreeMap<>();

  public int count(Key prefix) {
    return rows.subMap(prefix, prefix.end()).size();
  }

  /** Returns the number of timers that are set, whether waiting, blocked or parked. */
  public long countTimers() {
    return rows.subMap(Layout.WORK, Layout.WORK.end()).keySet().stream()
        .filter(key -> Layout.unqualify(key).startsWith(Layout.TIMER_NAMES))
        .count();
  }

  /** Returns the number of messages that their senders keep, whether ready or set aside. */
  public long countMessages() {
    return rows.subMap(Layout.WORK, Layout.WORK.end()).keySet().stream()
        .filter(key -> Layout.unqualify(key).isIn(Layout.WORK.tag(0x51), Layout.WORK.tag(0x53)))
        .count();
  }

  /** Returns the number of rows that timers, calls and messages have. */
  public int countWork() {
    return count(Layout.WORK) + count(Layout.WAKE);
  }

  public int countRequestKeys() {
    return rows.subMap(Layout.REQUEST_KEYS, Layout.REQUEST_KEYS_END).size();
  }

  /** Stores an object's first life as a release that kept no catalogs did. */
  public void revertToFirstFormat(ObjectAddress object) {
    Key former = new Key(new byte[] {1}).address(object);
    rows.remove(Layout.qualify(object, Layout.LIFE));
    rows.remove(Layout.listingOf(object));
    Map.of(Layout.SCHEMAS, 'S', Layout.CELLS, 'c', Layout.MARKS, 'i', Layout.MAPS, 'm')
        .forEach((part, letter) -> {
          Key prefix = Layout.qualify(object, part);
          for (Key key : List.copyOf(rows.subMap(prefix, prefix.end()).keySet())) {
            rows.put(former.tag(letter).raw(key.bytesAfter(prefix)), rows.remove(key));
          }
        });
  }

  /** Returns an action that puts the rows under these prefixes back as they are now. */
  public Runnable savepoint(Key... prefixes) {
    var saved = new TreeMap<Key, byte[]>();
    for (Key prefix : prefixes) {
      saved.putAll(rows.subMap(prefix, prefix.end()));
    }
    return () -> {
      for (Key prefix : prefixes) {
        rows.subMap(prefix, prefix.end()).clear();
      }
      rows.putAll(saved);
    };
  }

  @Override
  public byte[] get(int shard, byte[] key) {
    requireWhole();
    beforeGet.accept(new Key(key));
    gets++;
    return rows.get(new Key(key));
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
    requireWhole();
    beforeScan.run();
    scannedFrom.add(new Key(from));
    scannedTo.merge(new Key(from), new Key(to), (a, b) -> a.isBelow(b) ? b : a);
    long bytes = 0;
    for (Map.Entry<Key, byte[]> row : rows.subMap(new Key(from), new Key(to)).entrySet()) {
      rowsScanned++;
      bytes += row.getValue().length;
      scanBytesMax = Math.max(scanBytesMax, bytes);
      if (!cursor.visit(row.getKey().bytes(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(new Key(key), value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(new Key(key));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    rows.subMap(new Key(from), new Key(to)).clear();
  }

  private void requireWhole() {
    if (broken) {
      throw new IllegalStateException("the disk is gone");
    }
  }
}
