package dev.holdfast.server.store;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store.Apply;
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
import java.util.function.BooleanSupplier;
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
  private final Map<Integer, Staging> staged = new HashMap<>();
  private final LongAdder applies = new LongAdder();
  private final LongAdder changes = new LongAdder();
  private final LongAdder applyNanos = new LongAdder();
  private Space newest;

  Spaces(StoreCatalog catalog, WriteBack writeBack) {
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
    boolean isDone = Arrays.compareUnsigned(from, to) >= 0;
    while (!isDone) {
      Space space = live.get(shard);
      isDone =
          space == null
              || writeBack.tryScan(space, from, to, () -> live.get(shard) == space, cursor);
    }
  }

  void apply(List<Apply> shardApplies) {
    long began = System.nanoTime();
    for (Apply apply : shardApplies) {
      Space space = live.computeIfAbsent(apply.shard(), _ -> newSpace());
      long before = sorter.changes();
      writeBack.filling().write(space, apply.changes(), sorter);
      changes.add(sorter.changes() - before);
      writeBack.filling().catalog().putShard(apply.shard(), space, apply.through());
    }
    applies.increment();
    applyNanos.add(System.nanoTime() - began);
  }

  /** Returns the shard's staging area, which is begun if there is none. */
  Staging staging(int shard) {
    return staged.computeIfAbsent(shard, _ -> new Staging(database, newSpace()));
  }

  /** Returns what tells, on the staging thread, whether that has under half of the shard's size. */
  BooleanSupplier isStagingSmall(int shard) {
    Staging staging = staged.get(shard);
    Space space = live.get(shard);
    return () ->
        staging != null && space != null && 2 * staging.diskBytes() < database.bytesWithin(space);
  }

  /** Forgets the shard's staging area. The caller must {@link #retire} its space. */
  @Nullable Staging takeStaging(int shard) {
    return staged.remove(shard);
  }

  /** Returns the space that it retires, if any. So does {@link #drop}. */
  @Nullable Space install(int shard, LogPoint through) {
    Staging staging = staged.remove(shard);
    Space space = staging == null ? newSpace() : staging.space();
    writeBack.filling().catalog().putShard(shard, space, through);
    Space replaced = live.put(shard, space);
    retire(replaced);
    return replaced;
  }

  @Nullable Space drop(int shard) {
    writeBack.filling().catalog().deleteShard(shard);
    Space dropped = live.remove(shard);
    retire(dropped);
    return dropped;
  }

  /** Deletes all of a space that nothing points to, and that nothing writes to any more. */
  void retire(@Nullable Space space) {
    if (space != null) {
      writeBack.filling().empty(space);
    }
  }

  /** Lets go of the tables that are being staged. All of the store's threads must have ended. */
  void close() {
    staged.values().forEach(Staging::closeTable);
  }

  StoreCounters counters() {
    return new StoreCounters(
        applies.sum(),
        changes.sum(),
        writeBack.keysWritten(),
        applyNanos.sum(),
        database.diskBytes(),
        database.memoryBytes() + writeBack.memoryBytes());
  }

  private Space newSpace() {
    newest = newest.next();
    return newest;
  }
}
