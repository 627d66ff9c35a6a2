package dev.holdfast.server.store;

import dev.holdfast.server.store.buffer.Row;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Collects rows that the database takes all at once, or not at all. */
abstract sealed class AtomicWrite permits NativeBatch, TableFile {
  /** A row of this size goes through direct buffers, and so needs no arrays of its own. */
  private static final int DIRECT_BYTES = 4 << 10;

  private static final ThreadLocal<ByteBuffer> KEYS = directBuffers();
  private static final ThreadLocal<ByteBuffer> VALUES = directBuffers();

  final ByteBuffer directKey = KEYS.get();
  final ByteBuffer directValue = VALUES.get();

  /** A null value deletes. */
  final void write(Space space, byte[] key, byte @Nullable [] value) {
    try {
      if (value == null) {
        delete(space.qualify(key));
      } else {
        put(space.qualify(key), value);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  final void write(Space space, Row row) {
    if (row.isTombstone()
        || Space.PREFIX_BYTES + row.keyLength() + row.valueLength() > DIRECT_BYTES) {
      write(space, row.key(), row.value());
      return;
    }
    row.putKeyInto(directKey.clear().putInt(space.number())).flip();
    row.putValueInto(directValue.clear()).flip();
    try {
      putDirect();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  abstract void put(byte[] key, byte[] value) throws RocksDBException;

  /** Puts the row that is in the direct buffers. */
  abstract void putDirect() throws RocksDBException;

  abstract void delete(byte[] key) throws RocksDBException;

  abstract RuntimeException failure(RocksDBException cause);

  private static ThreadLocal<ByteBuffer> directBuffers() {
    return ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(DIRECT_BYTES));
  }
}
