package dev.holdfast.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The write-ahead log's records in a RocksDB of their own, by run and offset, and synced by that
 * database's log. Its files are recycled, as the segments are.
 */
final class RocksLog implements AutoCloseable {
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setRecycleLogFileNum(4)
          .setAllowConcurrentMemtableWrite(false)
          .setMaxWriteBufferNumber(4)
          .setWriteBufferSize(16 << 20);
  private final WriteOptions synced = new WriteOptions().setSync(true);
  private final RocksDB db;

  RocksLog(Path folder) throws IOException {
    try {
      db = RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  /** The records of a run, from an offset on. A gap among them is damage. */
  LogReader.Tail read(long run, long from) {
    var records = new ArrayList<byte[]>();
    long end = from;
    try (RocksIterator next = db.newIterator()) {
      for (next.seek(key(run, from)); next.isValid(); next.next()) {
        var key = ByteBuffer.wrap(next.key());
        if (key.getLong() != run) {
          break;
        }
        if (key.getLong() != end) {
          return new LogReader.Tail(records, end, true);
        }
        records.add(next.value());
        end += RecordHeader.BYTES + records.getLast().length;
      }
    }
    return new LogReader.Tail(records, end, false);
  }

  Scroll begin(long run) {
    return new Scroll() {
      private long offset;
      private volatile long trimBefore;
      private long trimmed;

      @Override
      public void write(List<byte[]> records) throws IOException {
        try (var batch = new WriteBatch()) {
          for (byte[] record : records) {
            batch.put(key(run, offset), record);
            offset += RecordHeader.BYTES + record.length;
          }
          if (trimBefore > trimmed) {
            trimmed = trimBefore;
            batch.deleteRange(key(0, 0), key(run, trimmed));
          }
          db.write(synced, batch);
        } catch (RocksDBException e) {
          throw new IOException(e);
        }
      }

      @Override
      public long end() {
        return offset;
      }

      @Override
      public void trim(long before) {
        trimBefore = before;
      }

      @Override
      public void close() {}
    };
  }

  static @Nullable RocksLog openIfChosen(Path folder) throws IOException {
    return "rocksdb".equals(System.getProperty("holdfast.log")) ? new RocksLog(folder) : null;
  }

  @Override
  public void close() {
    db.close();
    synced.close();
    options.close();
  }

  private static byte[] key(long run, long offset) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(run).putLong(offset).array();
  }
}
