package dev.holdfast.runtime.rig;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.state.Key;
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
    if (broken) {
      throw new IllegalStateException("the disk is gone");
    }
    beforeGet.accept(new Key(key));
    gets++;
    return rows.get(new Key(key));
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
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
}
