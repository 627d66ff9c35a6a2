package dev.holdfast.server.store;

import dev.holdfast.replication.port.Store.Part;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * Reads all of a space as of a pin, a part at a time. A large shard has many millions of rows, so
 * it makes no garbage for each. One thread uses it.
 */
final class SpaceReader {
  private static final int FIRST_BYTES = 1 << 10;

  private final Database database;
  private final Snapshot pin;
  private final byte[] end;
  private byte[] next;
  private byte[] key = new byte[256];
  private byte[] value = new byte[1024];
  private boolean hasRead;

  SpaceReader(Database database, Snapshot pin, Space space) {
    this.database = database;
    this.pin = pin;
    next = space.start();
    end = space.end();
  }

  /** Reads at least one row if any is left, and then as many as fit in about {@code bytesMax}. */
  Part read(int bytesMax) {
    // Most of a node's many shards are nearly empty, and a whole part's room would be garbage.
    var rows = new PackedRows(hasRead ? bytesMax : FIRST_BYTES);
    hasRead = true;
    boolean hasMore = database.iterate(next, end, pin, at -> add(at, rows, bytesMax));
    return new Part(rows.pack(), !hasMore);
  }

  /**
   * Adds the row at the iterator and moves on, or returns false if that must begin the next part.
   */
  private boolean add(RocksIterator at, PackedRows rows, int bytesMax) {
    int keyLength = at.key(key);
    if (keyLength > key.length) {
      key = at.key();
    }
    int valueLength = at.value(value);
    if (rows.sizeBytes() > 0 && (long) rows.sizeBytes() + keyLength + valueLength > bytesMax) {
      next = at.key();
      return false;
    }
    rows.add(
        key,
        Space.PREFIX_BYTES,
        keyLength,
        valueLength > value.length ? at.value() : value,
        valueLength);
    at.next();
    return true;
  }
}
