package dev.holdfast.server.store;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * The whole store as it was at one moment, whatever is applied, installed or dropped afterwards. It
 * blocks, and is for one thread at a time. It keeps nothing of the catalog in memory, since a node
 * may have a pin for each of its shards.
 */
public final class PinnedStore implements StoreReader, AutoCloseable {
  private final Database database;
  private final Snapshot pin;

  /**
   * Some of a shard's keys, as puts.
   *
   * @param next the first key that did not fit, or null if there is none
   */
  public record Chunk(byte[] changes, byte @Nullable [] next) {}

  PinnedStore(Database database) {
    this.database = database;
    pin = database.pin();
  }

  public boolean holds(int shard) {
    return catalog(shard).spaces().containsKey(shard);
  }

  /** Reads a shard's keys from {@code from} on: at least one, and then up to {@code bytesMax}. */
  public Chunk readChunk(int shard, byte[] from, int bytesMax) {
    return readChunk(shard, from, null, bytesMax);
  }

  /** The same for the keys below {@code to}, unless that is null. */
  public Chunk readChunk(int shard, byte[] from, byte @Nullable [] to, int bytesMax) {
    Space space = Objects.requireNonNull(catalog(shard).spaces().get(shard));
    var chunk = new ChunkBuilder(bytesMax);
    database.scan(
        space.qualify(from),
        to == null ? space.end() : space.qualify(to),
        pin,
        (key, value) -> chunk.visit(Space.unqualify(key), value));
    return chunk.build();
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    var found = new ArrayList<byte[]>(1);
    scan(shard, key, Arrays.copyOf(key, key.length + 1), (_, value) -> found.add(value));
    return found.isEmpty() ? null : found.getFirst();
  }

  @Override
  public void scan(int shard, byte[] from, byte[] to, Cursor cursor) {
    Space space = catalog(shard).spaces().getOrDefault(shard, Space.UNUSED);
    database.scan(
        space.qualify(from),
        space.qualify(to),
        pin,
        (key, value) -> cursor.visit(Space.unqualify(key), value));
  }

  /** Returns the last entry that had been applied into a shard. */
  LogPoint applied(int shard) {
    return catalog(shard).applied().getOrDefault(shard, LogPoint.ORIGIN);
  }

  SpaceReader reader(int shard) {
    return new SpaceReader(
        database, pin, catalog(shard).spaces().getOrDefault(shard, Space.UNUSED));
  }

  @Override
  public void close() {
    database.unpin(pin);
  }

  private StoreCatalog catalog(int shard) {
    return StoreCatalog.of(shard, database, pin);
  }
}
