package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.runtime.backup.upload.ShardUpload.Portion;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Gathers one file's entries, from each shard in turn until the file is full. */
final class Gathering {
  private final Iterator<ShardUpload> shards;
  private final long bytesMax;
  private final List<BiFunction<StoreReader, Long, Portion>> readers = new ArrayList<>();
  private final Map<ShardUpload, Portion> portions = new LinkedHashMap<>();
  private long bytes;
  private boolean isRunning;
  private boolean isWaiting;
  private boolean wasArchived;

  Gathering(List<ShardUpload> shards, long bytesMax) {
    this.shards = shards.iterator();
    this.bytesMax = bytesMax;
  }

  /** On the loop, takes the entries that only the retained log has. It may wait for the archive. */
  void begin(Runnable done) {
    isRunning = true;
    while (!isWaiting && shards.hasNext() && bytes < bytesMax) {
      ShardUpload shard = shards.next();
      if (shard.isFenced()) {
        continue;
      }
      if (shard.isKept()) {
        readers.add(shard.reader());
      } else {
        isWaiting = true;
        shard.collect(bytesMax - bytes, portion -> onCollected(portion, done));
      }
    }
    isRunning = false;
    if (!isWaiting) {
      done.run();
    }
  }

  boolean needsStore() {
    return !readers.isEmpty();
  }

  /** On a worker, takes the entries of each {@link Backlog}. */
  void finish(StoreReader store) {
    for (int i = 0; i < readers.size() && bytes < bytesMax; i++) {
      add(readers.get(i).apply(store, bytesMax - bytes));
    }
  }

  Map<ShardUpload, Portion> portions() {
    return portions;
  }

  /** Whether the next file should follow at once. */
  boolean hasLeftSome() {
    return wasArchived || bytes >= bytesMax;
  }

  private void onCollected(Portion portion, Runnable done) {
    add(portion);
    isWaiting = false;
    if (!isRunning) {
      wasArchived = true;
      begin(done);
    }
  }

  private void add(Portion portion) {
    portions.put(portion.of(), portion);
    bytes += Math.max(portion.bytes(), portion.keptBytes());
  }
}
