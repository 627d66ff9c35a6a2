package dev.holdfast.server.store;

import dev.holdfast.replication.log.Changes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * One atomic write, in native memory, which writing it frees. It is filled a key at a time: to copy
 * a large one out of the heap in one piece would keep the collector, and so every thread, waiting.
 */
final class Batch {
  private final WriteBatch writes = new WriteBatch();

  /** A null value deletes. */
  Batch write(Space space, byte[] key, byte @Nullable [] value) {
    try {
      if (value == null) {
        writes.delete(space.qualify(key));
      } else {
        writes.put(space.qualify(key), value);
      }
      return this;
    } catch (RocksDBException e) {
      throw tooLarge(e);
    }
  }

  /** Adds encoded changes as they come. */
  Batch addAll(Space space, List<byte[]> changes) {
    var visitor =
        new Changes.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            write(space, key, value);
          }

          @Override
          public void delete(byte[] key) {
            write(space, key, null);
          }

          @Override
          public void deleteRange(byte[] from, byte[] to) {
            Batch.this.deleteRange(space, from, to);
          }
        };
    changes.forEach(encoded -> Changes.read(encoded, visitor));
    return this;
  }

  void deleteRange(Space space, byte[] from, byte[] to) {
    deleteBetween(space.qualify(from), space.qualify(to));
  }

  /** From {@code from}, inclusive, to {@code to}, exclusive. */
  Batch deleteSpaces(Space from, Space to) {
    deleteBetween(from.start(), to.start());
    return this;
  }

  int count() {
    return writes.count();
  }

  /** For whoever writes it, and must then close it. */
  WriteBatch finish() {
    return writes;
  }

  private void deleteBetween(byte[] from, byte[] to) {
    // RocksDB takes a backward range for an error, and then refuses all further writes.
    if (Arrays.compareUnsigned(from, to) < 0) {
      try {
        writes.deleteRange(from, to);
      } catch (RocksDBException e) {
        throw tooLarge(e);
      }
    }
  }

  private static IllegalStateException tooLarge(RocksDBException cause) {
    return new IllegalStateException("a batch has outgrown what RocksDB allows", cause);
  }
}
