package dev.holdfast.server.store;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Chunk;
import dev.holdfast.replication.port.Store.Fold;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.port.StoreReader.Cursor;
import dev.holdfast.server.store.buffer.ChangeSorter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Knows which {@link Space} holds each shard, and does the store's operations there. One thread
 * writes; any may read.
 *
 * <p>A space is emptied only after its shard has stopped pointing to it. So a reader that finds the
 * shard pointing to the same space after reading has seen that space whole.
 */
final class Spaces implements StoreReader {
  private final Database database;
  private final WriteBack writeBack;
  private final ChangeSorter sorter = new ChangeSorter();
  private final Map<Integer, Space> live;
  private final Map<Integer, Space> staged = new HashMap<>();
  private final LongAdder folds = new LongAdder();
  private final LongAdder changes = new LongAdder();
  private final LongAdder foldNanos = new LongAdder();
  private Space newest;

  Spaces(Catalog catalog, WriteBack writeBack) {
    this.writeBack = writeBack;
    database = catalog.database();
    live = new ConcurrentHashMap<>(catalog.spaces());
    newest =
        live.values().stream().max(Comparator.comparingInt(Space::number)).orElse(Space.CATALOG);
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    while (true) {
      Space space = live.get(shard);
      byte[] value = space == null ? null : writeBack.get(space, key);
      if (live.get(shard) == space) {
        return value;
      }
    }
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
    visit(shard, from, to, cursor);
  }

  void fold(List<Fold> shardFolds) {
    long began = System.nanoTime();
    for (Fold fold : shardFolds) {
      Space space = live.computeIfAbsent(fold.shard(), _ -> newSpace());
      long before = sorter.changes();
      writeBack.filling().write(space, fold.changes(), sorter);
      changes.add(sorter.changes() - before);
      writeBack.filling().catalog().putShard(fold.shard(), space, fold.through());
    }
    folds.increment();
    foldNanos.add(System.nanoTime() - began);
  }

  Chunk readChunk(int shard, byte[] from, int bytesMax) {
    var chunk = new ChunkBuilder(bytesMax);
    var pastAllKeys = new byte[StoreReader.PREFIX_BYTES];
    Arrays.fill(pastAllKeys, (byte) 0xFF);
    visit(shard, from, pastAllKeys, chunk);
    return chunk.build();
  }

  void clearStaging(int shard) {
    retire(staged.remove(shard));
  }

  void stage(int shard, List<byte[]> stagedChanges) {
    Space space = staged.computeIfAbsent(shard, _ -> newSpace());
    writeBack.filling().write(space, stagedChanges, sorter);
  }

  void install(int shard, LogPoint through) {
    Space space = staged.containsKey(shard) ? staged.remove(shard) : newSpace();
    writeBack.filling().catalog().putShard(shard, space, through);
    retire(live.put(shard, space));
  }

  void drop(int shard) {
    writeBack.filling().catalog().deleteShard(shard);
    retire(live.remove(shard));
    clearStaging(shard);
  }

  StoreCounters counters() {
    return new StoreCounters(
        folds.sum(),
        changes.sum(),
        writeBack.keysWritten(),
        foldNanos.sum(),
        database.diskBytes(),
        database.memoryBytes() + writeBack.memoryBytes());
  }

  private void visit(int shard, byte[] from, byte[] to, Cursor cursor) {
    while (true) {
      Space space = live.get(shard);
      if (space == null
          || Arrays.compareUnsigned(from, to) >= 0
          || writeBack.tryScan(space, from, to, () -> live.get(shard) == space, cursor)) {
        return;
      }
    }
  }

  private Space newSpace() {
    newest = newest.next();
    return newest;
  }

  private void retire(@Nullable Space space) {
    if (space != null) {
      writeBack.filling().empty(space);
    }
  }
}
