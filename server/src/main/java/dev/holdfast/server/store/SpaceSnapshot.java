package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader;
import dev.holdfast.replication.port.StoreReader.Cursor;
import dev.holdfast.server.store.buffer.MergedScan;
import dev.holdfast.server.store.buffer.WriteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;

/**
 * One space at one moment: its buffered changes, over a pin of the database. The methods are
 * synchronized because reading through a pin that has been released would crash the process.
 */
final class SpaceSnapshot implements StoreReader.Snapshot {
  private static final int[] STEP_ROWS = {64, 1024};

  private final Space space;
  private final Database database;
  private @Nullable Snapshot pin;

  /** Let go of at closing, since an application may keep its snapshot in a field for ever. */
  private @Nullable WriteBuffer buffer;

  SpaceSnapshot(Space space, WriteBuffer buffer, Database database) {
    this.space = space;
    this.buffer = buffer;
    this.database = database;
    pin = database.pin();
  }

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    Snapshot open = openPin();
    byte[] value = openBuffer().get(key);
    return value == WriteBuffer.UNKNOWN ? database.get(space.qualify(key), open) : value;
  }

  /**
   * To find its next row, RocksDB steps over every tombstone, and over every row of a drain that is
   * under way. A reader who stops early may never need that row, so at first RocksDB is asked only
   * as far as a few of the buffer's rows reach.
   */
  @Override
  public synchronized void scan(byte[] from, byte[] to, Cursor cursor) {
    MergedScan merged = openBuffer().scan(from, to, cursor);
    Cursor stored = (key, value) -> merged.visit(Space.unqualify(key), value);
    byte[] last = space.qualify(to);
    byte[] start = space.qualify(from);
    for (int step = 0; ; step++) {
      byte[] bound = step < STEP_ROWS.length ? merged.keyAhead(STEP_ROWS[step]) : null;
      byte[] end = bound == null ? last : space.qualify(bound);
      boolean isCutShort = database.scan(start, end, false, openPin(), stored);
      if (isCutShort || !merged.finishBelow(bound) || bound == null) {
        return;
      }
      start = end;
    }
  }

  @Override
  public synchronized void close() {
    if (pin != null) {
      database.unpin(pin);
      pin = null;
      buffer = null;
    }
  }

  private Snapshot openPin() {
    return requireOpen(pin);
  }

  private WriteBuffer openBuffer() {
    return requireOpen(buffer);
  }

  private static <T> T requireOpen(@Nullable T part) {
    if (part == null) {
      throw new IllegalStateException("the snapshot is closed");
    }
    return part;
  }
}
