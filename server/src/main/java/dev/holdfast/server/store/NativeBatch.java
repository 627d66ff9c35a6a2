package dev.holdfast.server.store;

import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * A write for the memtable, in native memory, which writing it frees. It is filled a key at a time:
 * to copy a large one out of the heap in one piece would keep the collector, and so every thread,
 * waiting.
 */
final class NativeBatch extends AtomicWrite {
  private final WriteBatch writes;

  NativeBatch() {
    this(0);
  }

  NativeBatch(long expectedBytes) {
    writes = new WriteBatch(Math.toIntExact(expectedBytes));
  }

  @Override
  void put(byte[] key, byte[] value) throws RocksDBException {
    writes.put(key, value);
  }

  @Override
  void putDirect() throws RocksDBException {
    writes.put(directKey, directValue);
  }

  @Override
  void delete(byte[] key) throws RocksDBException {
    writes.delete(key);
  }

  @Override
  RuntimeException failure(RocksDBException cause) {
    return new IllegalStateException("a batch has outgrown what RocksDB allows", cause);
  }

  void deleteRange(Space space, byte[] from, byte[] to) {
    deleteBetween(space.qualify(from), space.qualify(to));
  }

  /** From {@code from}, inclusive, to {@code to}, exclusive. */
  NativeBatch deleteSpaces(Space from, Space to) {
    deleteBetween(from.start(), to.start());
    return this;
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
        throw failure(e);
      }
    }
  }
}
