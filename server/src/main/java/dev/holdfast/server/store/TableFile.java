package dev.holdfast.server.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.rocksdb.DirectSlice;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * A table file that the database will ingest, which spares it the memtable and a flush. Keys must
 * come in ascending order, and RocksDB's Java binding cannot delete a range in one.
 */
final class TableFile extends AtomicWrite {
  private final Path path;
  private final dev.holdfast.server.loop.Trace.Span span = new dev.holdfast.server.loop.Trace.Span("table", false);
  private final SstFileWriter file;
  private final Function<RocksDBException, RuntimeException> failure;

  // Given the buffers themselves, RocksDB would ask the JVM for their addresses with every row.
  private final DirectSlice keySlice = new DirectSlice(directKey, 0);
  private final DirectSlice valueSlice = new DirectSlice(directValue, 0);

  TableFile(Path path, SstFileWriter file, Function<RocksDBException, RuntimeException> failure) {
    this.path = path;
    span.begin(System.nanoTime());
    this.file = file;
    this.failure = failure;
  }

  Path path() {
    return path;
  }

  /** Returns how much has been written to the file so far. */
  long fileBytes() {
    try {
      return file.fileSize();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Ends the file, and syncs it. */
  void finish() {
    try {
      file.finish();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /**
   * Frees the writer, and removes the file's name. The database has its own, if it took the file.
   */
  void delete() throws IOException {
    span.end();
    file.close();
    keySlice.close();
    valueSlice.close();
    Files.deleteIfExists(path);
  }

  /**
   * The writer evicts a table's pages from the kernel's cache, so turns would wait for the disk.
   * This reads them from the end backwards, or else the kernel would read megabytes ahead, and the
   * log's syncs would queue behind that.
   */
  void readIntoPageCache() throws IOException {
    // A FileChannel would fail when the store interrupts its threads to close.
    try (var written = new RandomAccessFile(path.toFile(), "r")) {
      var sip = new byte[Tuning.SIP_BYTES];
      for (long end = written.length(); end > 0; end -= sip.length) {
        written.seek(Math.max(0, end - sip.length));
        written.readFully(sip, 0, (int) Math.min(end, sip.length));
      }
    }
  }

  @Override
  void put(byte[] key, byte[] value) throws RocksDBException {
    file.put(key, value);
  }

  @Override
  void putDirect() throws RocksDBException {
    keySlice.setLength(directKey.limit());
    valueSlice.setLength(directValue.limit());
    file.put(keySlice, valueSlice);
  }

  @Override
  void delete(byte[] key) throws RocksDBException {
    file.delete(key);
  }

  @Override
  RuntimeException failure(RocksDBException cause) {
    return failure.apply(cause);
  }
}
