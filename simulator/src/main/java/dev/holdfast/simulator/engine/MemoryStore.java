package dev.holdfast.simulator.engine;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.port.StoreReader;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One shard's rows. It counts how often it is read. */
final class MemoryStore implements StoreReader, Changes.Visitor {
  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long reads;

  long reads() {
    return reads;
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    reads++;
    return rows.get(key);
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
    reads++;
    for (Map.Entry<byte[], byte[]> row : rows.tailMap(from).entrySet()) {
      if (Arrays.compareUnsigned(row.getKey(), to) >= 0
          || !cursor.visit(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    rows.subMap(from, to).clear();
  }
}
