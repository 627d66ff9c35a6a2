package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader.Cursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB, for any thread. Its errors are noted for the next start, and thrown unchecked. */
final class Database implements AutoCloseable {
  private static final long CLOSE_PATIENCE_SECONDS = 10;

  private final Tuning tuning;
  private final RocksDB rocks;
  private final Diagnosis diagnosis;

  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  /** Shared by all who use the database, because using a closed one would crash the process. */
  private final ReadWriteLock life = new ReentrantReadWriteLock();

  private volatile Consumer<Throwable> onFailure = _ -> {};
  private boolean closed;

  /** How a scan went. */
  enum Scan {
    NOT_BEGUN,
    CUT_SHORT,
    ENDED
  }

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  Database(Tuning tuning, RocksDB rocks, Diagnosis diagnosis) {
    this.tuning = tuning;
    this.rocks = rocks;
    this.diagnosis = diagnosis;
  }

  /** From now on, an error stops the node before any caller can catch it and carry on. */
  void onFailure(Consumer<Throwable> stopNode) {
    onFailure = stopNode;
  }

  boolean wasFoundCorrupt() {
    return diagnosis.wasFoundCorrupt();
  }

  byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>use(() -> rocks.get(key));
  }

  /**
   * Visits a range, as it was at one moment, and returns whether it was cut short.
   *
   * @param bulk it is read once, so it should not push anything out of the cache
   */
  boolean scan(byte[] from, byte[] to, boolean bulk, Cursor cursor) {
    return scan(from, to, bulk, null, cursor);
  }

  /** As the other {@code scan}, but as of a pin, if one is given. */
  boolean scan(byte[] from, byte[] to, boolean bulk, @Nullable Snapshot pin, Cursor cursor) {
    return scanIf(() -> true, from, to, bulk, pin, cursor) == Scan.CUT_SHORT;
  }

  /** Scans only if {@code wanted} holds just after the moment that the scan would show. */
  Scan scanIf(
      BooleanSupplier wanted,
      byte[] from,
      byte[] to,
      boolean bulk,
      @Nullable Snapshot pin,
      Cursor cursor) {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return Scan.ENDED;
    }
    return use(() -> {
      try (var bound = new Slice(to);
          var options =
              new ReadOptions().setIterateUpperBound(bound).setFillCache(!bulk).setSnapshot(pin);
          var keys = rocks.newIterator(options)) {
        if (!wanted.getAsBoolean()) {
          return Scan.NOT_BEGUN;
        }
        for (keys.seek(from); keys.isValid(); keys.next()) {
          if (!cursor.visit(keys.key(), keys.value())) {
            return Scan.CUT_SHORT;
          }
        }
        keys.status();
        return Scan.ENDED;
      }
    });
  }

  /**
   * Returns whether there is no key from {@code first} to {@code last}, both inclusive, or false if
   * more than {@code tombstonesMax} are in the way of finding out.
   */
  boolean surelyLacks(byte[] first, byte[] last, int tombstonesMax) {
    return use(() -> {
      try (var bound = new Slice(Arrays.copyOf(last, last.length + 1));
          var options = new ReadOptions().setMaxSkippableInternalKeys(tombstonesMax);
          var keys = rocks.newIterator(options.setIterateUpperBound(bound))) {
        keys.seek(first);
        keys.status();
        return !keys.isValid();
      } catch (RocksDBException e) {
        if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
          return false;
        }
        throw e;
      }
    });
  }

  /** Keeps the present contents readable, and on disk, until {@link #unpin}. */
  Snapshot pin() {
    return use(rocks::getSnapshot);
  }

  void unpin(Snapshot pin) {
    use(() -> {
      rocks.releaseSnapshot(pin);
      return pin;
    });
  }

  boolean isPinned() {
    return use(() -> rocks.getLongProperty("rocksdb.num-snapshots")) > 0;
  }

  void write(Batch batch) {
    use(() -> {
      try (WriteBatch writes = batch.finish()) {
        rocks.write(unlogged, writes);
        return batch;
      }
    });
  }

  /** Returns once all earlier writes are on disk. Others go on writing meanwhile. */
  void flush() {
    use(() -> {
      try (var options = new FlushOptions().setWaitForFlush(true)) {
        rocks.flush(options);
        return options;
      }
    });
  }

  /**
   * Returns once all earlier writes have reached the last level, a few tables at a time. Each step
   * frees its tables at once, or the next would need room for one more copy of the same rows.
   */
  void compact() {
    use(() -> {
      tuning.setDeletingAtOnce(true);
      try {
        rocks.compactRange();
      } finally {
        tuning.setDeletingAtOnce(false);
      }
      return rocks;
    });
  }

  /**
   * Fails if a flush or a compaction has. RocksDB would report corruption only to the next write,
   * and a full disk to nobody: it lets a flush wait for space for ever.
   */
  void checkBackgroundWork() {
    if (use(() -> rocks.getLongProperty("rocksdb.background-errors")) > 0) {
      write(new Batch());
      use(() -> {
        throw new RocksDBException("a table could not be written; the disk may be full");
      });
    }
  }

  long diskBytes() {
    return use(() -> tableBytes(rocks));
  }

  long unflushedBytes() {
    return use(() -> rocks.getLongProperty("rocksdb.size-all-mem-tables"));
  }

  long memoryBytes() {
    return unflushedBytes() + tuning.cachedBytes();
  }

  /** Leaves the database open if a reader never lets go of it, as a looping handler may not. */
  @Override
  public void close() {
    try {
      if (life.writeLock().tryLock(CLOSE_PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        try (tuning;
            unlogged;
            rocks) {
          closed = true;
        } finally {
          life.writeLock().unlock();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T extends @Nullable Object> T use(Operation<T> operation) {
    life.readLock().lock();
    try {
      if (closed) {
        throw new IllegalStateException("the store is closed");
      }
      return operation.run();
    } catch (RocksDBException e) {
      diagnosis.record(e);
      var failure = new IOException("the store has failed: " + e.getMessage(), e);
      onFailure.accept(failure);
      throw new UncheckedIOException(failure);
    } finally {
      life.readLock().unlock();
    }
  }

  static long tableBytes(RocksDB rocks) throws RocksDBException {
    return rocks.getLongProperty("rocksdb.total-sst-files-size");
  }
}
