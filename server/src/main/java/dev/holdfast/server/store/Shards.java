package dev.holdfast.server.store;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Chunk;
import dev.holdfast.replication.port.Store.Fold;
import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.port.StoreReader.Cursor;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The store's operations, done at once on the caller's thread. One thread writes; any may read.
 *
 * <p>A space is emptied only after its shard has stopped pointing to it. So a reader that finds the
 * shard pointing to the same space after reading has seen that space whole.
 */
final class Shards implements StoreReader {
  private final Database database;
  private final Map<Integer, Space> live;
  private final Map<Integer, Space> staged = new HashMap<>();
  private final LongAdder folds = new LongAdder();
  private final LongAdder changes = new LongAdder();
  private final LongAdder keysWritten = new LongAdder();
  private final LongAdder foldNanos = new LongAdder();
  private Space newest;

  Shards(Catalog catalog) {
    database = catalog.database();
    live = new ConcurrentHashMap<>(catalog.spaces());
    newest =
        live.values().stream().max(Comparator.comparingInt(Space::number)).orElse(Space.CATALOG);
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    while (true) {
      Space space = live.get(shard);
      byte[] value = space == null ? null : database.get(space.qualify(key));
      if (value != null || live.get(shard) == space) {
        return value;
      }
    }
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
    var visited = new boolean[1];
    Cursor unqualified =
        (key, value) -> {
          visited[0] = true;
          return cursor.visit(Space.unqualify(key), value);
        };
    // A space is emptied in one step, so a scan that saw any of it saw all of it.
    for (Space space = live.get(shard); space != null; space = live.get(shard)) {
      database.scan(space.qualify(from), space.qualify(to), false, unqualified);
      if (visited[0] || live.get(shard) == space) {
        return;
      }
    }
  }

  void fold(List<Fold> shardFolds) {
    long began = System.nanoTime();
    var batch = new Batch(shardFolds.stream().mapToInt(fold -> sizeBytes(fold.changes())).sum());
    for (Fold fold : shardFolds) {
      Space space = live.computeIfAbsent(fold.shard(), _ -> newSpace());
      changes.add(Collapser.add(fold.changes(), space, batch));
      Catalog.putShard(batch, fold.shard(), space, fold.through());
    }
    database.write(batch);
    folds.increment();
    keysWritten.add(batch.count() - shardFolds.size());
    foldNanos.add(System.nanoTime() - began);
  }

  Chunk readChunk(int shard, byte[] from, int bytesMax) {
    var chunk = new ChunkBuilder(bytesMax);
    Space space = live.get(shard);
    if (space != null) {
      database.scan(space.qualify(from), space.end(), true, chunk);
    }
    return chunk.build();
  }

  void clearStaging(int shard) {
    empty(staged.remove(shard));
  }

  void stage(int shard, List<byte[]> stagedChanges) {
    var batch = new Batch(sizeBytes(stagedChanges));
    Collapser.add(stagedChanges, staged.computeIfAbsent(shard, _ -> newSpace()), batch);
    database.write(batch);
  }

  void install(int shard, LogPoint through) {
    Space space = staged.containsKey(shard) ? staged.remove(shard) : newSpace();
    database.write(Catalog.putShard(new Batch(), shard, space, through));
    empty(live.put(shard, space));
  }

  void drop(int shard) {
    database.write(Catalog.deleteShard(new Batch(), shard));
    empty(live.remove(shard));
    clearStaging(shard);
  }

  StoreCounters counters() {
    return new StoreCounters(
        folds.sum(),
        changes.sum(),
        keysWritten.sum(),
        foldNanos.sum(),
        database.diskBytes(),
        database.memoryBytes());
  }

  private Space newSpace() {
    newest = newest.next();
    return newest;
  }

  private void empty(@Nullable Space space) {
    if (space != null) {
      database.write(new Batch().deleteSpaces(space, space.next()));
    }
  }

  private static int sizeBytes(List<byte[]> encoded) {
    return encoded.stream().mapToInt(bytes -> bytes.length).sum();
  }
}
