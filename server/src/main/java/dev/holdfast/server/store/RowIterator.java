package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader.Cursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Reads one range after another from the database as it was when the iterator was made. It is for
 * one thread at a time, and must be closed before the database is.
 */
final class RowIterator implements AutoCloseable {
  /** A longer key costs a further copy, and as a bound is rounded up. */
  private static final int KEY_BYTES = 512;

  private final ReadOptions options;
  private final RocksIterator rows;

  /** RocksDB keeps a pointer to the bound, so each scan changes it in place before it seeks. */
  private final ByteBuffer boundBytes = ByteBuffer.allocateDirect(KEY_BYTES);

  private final DirectSlice bound;
  private final byte[] key = new byte[KEY_BYTES];

  /** Owns {@code options} from now on. */
  RowIterator(RocksDB rocks, ReadOptions options) {

    bound = new DirectSlice(boundBytes, 0);
    this.options = options.setIterateUpperBound(bound);
    rows = rocks.newIterator(options);
  }

  /** Visits a range of one space, and returns whether the cursor cut that short. */
  boolean scan(Space space, byte[] from, byte[] to, Cursor cursor) throws RocksDBException {
    byte[] end = space.qualify(to);
    setBound(end);
    for (rows.seek(space.qualify(from)); rows.isValid(); rows.next()) {
      byte[] found = unqualifiedKey();
      if (end.length > KEY_BYTES && Arrays.compareUnsigned(found, to) >= 0) {
        break;
      }
      if (!cursor.visit(found, rows.value())) {
        return true;
      }
    }

    rows.status();
    return false;
  }

  @Override
  public void close() {
    rows.close();
    options.close();
    bound.close();
  }

  private byte[] unqualifiedKey() {
    int length = rows.key(key);
    return length > key.length
        ? Space.unqualify(rows.key())
        : Arrays.copyOfRange(key, Space.PREFIX_BYTES, length);
  }

  /** Sets the bound to {@code end}, or if that is too long to the least shorter key above it. */
  private void setBound(byte[] end) {
    byte[] fitting = end.length <= KEY_BYTES ? end : Space.pastPrefix(end, KEY_BYTES);
    boundBytes.put(0, fitting);
    bound.setLength(fitting.length);
  }
}
