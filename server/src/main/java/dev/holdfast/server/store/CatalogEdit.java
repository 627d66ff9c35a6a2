package dev.holdfast.server.store;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Checkpoint;
import dev.holdfast.replication.wire.Encoder;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Changes to the {@link StoreCatalog}, of which the last to each row counts. */
final class CatalogEdit {
  private final SortedMap<byte[], byte @Nullable []> rows = new TreeMap<>(Arrays::compareUnsigned);

  CatalogEdit putDisk(long disk) {
    return put(key(StoreCatalog.DISK), new Encoder().number(disk));
  }

  CatalogEdit putCheckpoint(Checkpoint checkpoint, long logSalt) {
    var value = new Encoder().number(checkpoint.run()).number(checkpoint.offset()).number(logSalt);
    return put(key(StoreCatalog.CHECKPOINT), value);
  }

  CatalogEdit putShard(int shard, Space space, LogPoint applied) {
    var value = new Encoder().number(space.number());
    applied.write(value);
    return put(shardKey(shard), value);
  }

  void deleteShard(int shard) {
    rows.put(shardKey(shard).toBytes(), null);
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Writes the rows in the order of their keys, which are below those of every shard. */
  <T extends AtomicWrite> T writeTo(T target) {
    rows.forEach((key, value) -> target.write(Space.CATALOG, key, value));
    return target;
  }

  static Encoder shardKey(int shard) {
    return key(StoreCatalog.SHARD).number(shard);
  }

  private static Encoder key(int kind) {
    return new Encoder().tag(kind);
  }

  private CatalogEdit put(Encoder key, Encoder value) {
    rows.put(key.toBytes(), value.toBytes());
    return this;
  }
}
