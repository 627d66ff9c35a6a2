package dev.holdfast.server.store;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.port.StoreReader.Cursor;
import dev.holdfast.server.store.PinnedStore.Chunk;
import org.jspecify.annotations.Nullable;

/** Collects a scan of one shard as puts: at least one key, and then until it is full. */
final class ChunkBuilder implements Cursor {
  private final int bytesMax;
  private final Changes puts = new Changes();
  private byte @Nullable [] next;

  ChunkBuilder(int bytesMax) {
    this.bytesMax = bytesMax;
  }

  @Override
  public boolean visit(byte[] key, byte[] value) {
    if (puts.sizeBytes() > 0 && (long) puts.sizeBytes() + key.length + value.length > bytesMax) {
      next = key;
      return false;
    }
    puts.put(key, value);
    return true;
  }

  Chunk build() {
    return new Chunk(puts.toBytes(), next);
  }
}
