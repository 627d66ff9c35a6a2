package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader.Cursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB, for any thread. Its errors are noted for the next start, and thrown unchecked. */
final class Database implements AutoCloseable {
  /** Ends the name of a table while it is being written, before RocksDB links to it. */
  static final String NEW_TABLE_SUFFIX = ".new";

  static final String NEW_TABLE = "table" + NEW_TABLE_SUFFIX;

  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final Path folder;
  private final Tuning tuning;
  private final RocksDB rocks;
  private final IteratorPool iterators;
  private final StoredPrefixes prefixes = new StoredPrefixes();
  private final CompactionTrigger trigger = new CompactionTrigger();
  private final Diagnosis diagnosis;

  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  /** Shared by all who use the database, because using a closed one would crash the process. */
  private final ReadWriteLock life = new ReentrantReadWriteLock();

  private volatile Consumer<Throwable> onFailure = _ -> {};
  private volatile boolean isCompacting;
  private volatile boolean areCompactionsHeld;
  private boolean closed;
  private int triggerTables = CompactionTrigger.FEW_TABLES;

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException, IOException;
  }

  /** Scans some ranges, all as of one moment. */
  interface Reading {
    boolean run(RowIterator rows) throws RocksDBException;
  }

  Database(Path folder, Tuning tuning, RocksDB rocks, Diagnosis diagnosis) {
    this.folder = folder;
    this.tuning = tuning;
    this.rocks = rocks;
    this.diagnosis = diagnosis;
    iterators = new IteratorPool(rocks);
    areCompactionsHeld = tuning.options().disableAutoCompactions();
  }

  /** From now on, an error stops the node before any caller can catch it and carry on. */
  void onFailure(Consumer<Throwable> stopNode) {
    onFailure = stopNode;
  }

  /** Whoever writes a shard's rows must add them to this. */
  StoredPrefixes prefixes() {
    return prefixes;
  }

  /** Whoever writes a shard's changes must count them here. */
  CompactionTrigger compactionTrigger() {
    return trigger;
  }

  /** One thread calls it, once a second. */
  void reviewCompactions() {
    int tables = trigger.review();
    if (tables != triggerTables) {
      triggerTables = tables;
      use(() -> {
        rocks.setOptions(
            MutableColumnFamilyOptions.builder().setLevel0FileNumCompactionTrigger(tables).build());
        return rocks;
      });
    }
  }

  /**
   * While they are held, RocksDB begins no compaction by itself, slows no write for want of one,
   * and frees dead tables at once. One thread calls it.
   */
  void holdCompactions(boolean held) {
    if (held != areCompactionsHeld) {
      areCompactionsHeld = held;
      use(() -> {
        rocks.setOptions(
            MutableColumnFamilyOptions.builder().setDisableAutoCompactions(held).build());
        tuning.setDeletingAtOnce(held || isCompacting);
        return rocks;
      });
    }
  }

  /** The most that the compactions under way have yet to write. */
  long compactingBytes() {
    return use(() -> {
      if (rocks.getLongProperty("rocksdb.num-running-compactions") == 0) {
        return 0L;
      }
      long inputBytes =
          rocks.getLiveFilesMetaData().stream()
              .filter(LiveFileMetaData::beingCompacted)
              .mapToLong(LiveFileMetaData::size)
              .sum();
      // Dead tables pass for output here, but they are about to give as much room back.
      long outputBytes = tuning.fileBytes() - tableBytes(rocks);
      return inputBytes - Math.clamp(outputBytes, 0, inputBytes);
    });
  }

  /** About how much disk a space takes, or will take. */
  long bytesWithin(Space space) {
    return use(() -> {
      try (var from = new Slice(space.start());
          var to = new Slice(space.end())) {
        return rocks
            .getApproximateSizes(
                List.of(new Range(from, to)),
                SizeApproximationFlag.INCLUDE_FILES,
                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
      }
    });
  }

  boolean wasFoundCorrupt() {
    return diagnosis.wasFoundCorrupt();
  }

  byte @Nullable [] get(byte[] key) {
    trigger.onRead();
    return this.<byte @Nullable []>use(() -> rocks.get(key));
  }

  /** Lends {@code reading} an iterator for keys of one space from {@code from} to {@code to}. */
  boolean read(byte[] from, byte[] to, Reading reading) {
    trigger.onRead();
    return use(() -> {
      try (IteratorPool.Loan loan = iterators.borrow(from, to)) {
        return reading.run(loan.rows);
      } finally {
        if (isCompacting) {
          iterators.expire();
        }
      }
    });
  }

  /**
   * Visits a long range as it is now, or as of a pin, and returns whether it was cut short. It
   * pushes nothing out of the cache.
   */
  boolean scan(byte[] from, byte[] to, @Nullable Snapshot pin, Cursor cursor) {
    return iterate(
        from,
        to,
        pin,
        at -> {
          boolean wantsMore = cursor.visit(at.key(), at.value());
          if (wantsMore) {
            at.next();
          }
          return wantsMore;
        });
  }

  /** As {@link #scan}, for a visitor that reads from the iterator, and moves it on. */
  boolean iterate(
      byte[] from, byte[] to, @Nullable Snapshot pin, Predicate<RocksIterator> visitor) {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return false;
    }
    return use(() -> {
      try (var bound = new Slice(to);
          var options = inBulkBelow(bound).setSnapshot(pin);
          var keys = rocks.newIterator(options)) {
        for (keys.seek(from); keys.isValid(); ) {
          if (!visitor.test(keys)) {
            return true;
          }
        }
        keys.status();
        return false;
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
          var options = inBulkBelow(bound).setMaxSkippableInternalKeys(tombstonesMax);
          var keys = rocks.newIterator(options)) {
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

  void write(NativeBatch batch) {
    use(() -> {
      try (WriteBatch writes = batch.finish()) {
        rocks.write(unlogged, writes);
        iterators.expire();
        return batch;
      }
    });
  }

  /** RocksDB slows writes down while its compactions are behind, but not tables that it ingests. */
  boolean hasRoomForTable() {
    String tables = use(() -> rocks.getProperty("rocksdb.num-files-at-level0"));
    return Integer.parseInt(tables) < tuning.options().level0SlowdownWritesTrigger();
  }

  /** Adds the rows that {@code fill} writes, after all earlier writes, and waits for the disk. */
  void ingest(Consumer<TableFile> fill) {
    TableFile table = newTable(NEW_TABLE);
    try {
      fill.accept(table);
      table.finish();
      use(() -> {
        table.readIntoPageCache();
        return table;
      });
      // Or else a crash could keep this table, and lose an earlier batch.
      flush();
      ingest(table);
    } finally {
      discard(table);
    }
  }

  /** Begins a table, which the caller must {@link #discard} in the end, ingested or not. */
  TableFile newTable(String name) {
    Path path = folder.resolve(name);
    return use(() -> {
      // A crash can leave this name linked to a table that is in use, which must not be truncated.
      Files.deleteIfExists(path);
      SstFileWriter file = tuning.newTableWriter();
      file.open(path.toString());
      return new TableFile(path, file, this::fail);
    });
  }

  /** Adds a finished table's rows, and returns once they are on disk. */
  void ingest(TableFile table) {
    use(() -> {
      try (var options = new IngestExternalFileOptions().setMoveFiles(true)) {
        rocks.ingestExternalFile(List.of(table.path().toString()), options);
        iterators.expire();
        return table;
      }
    });
  }

  /** Deletes most tables that hold only rows of a space. Nobody may read it, even at a pin. */
  void deleteTablesWithin(Space space) {
    use(() -> {
      rocks.deleteFilesInRanges(
          rocks.getDefaultColumnFamily(), List.of(space.start(), space.end()), false);
      iterators.expire();
      return rocks;
    });
  }

  void discard(TableFile table) {
    use(() -> {
      table.delete();
      return table;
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
      isCompacting = true;
      iterators.expire();
      tuning.setDeletingAtOnce(true);
      try {
        rocks.compactRange();
      } finally {
        tuning.setDeletingAtOnce(areCompactionsHeld);
        isCompacting = false;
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
      write(new NativeBatch());
      use(() -> {
        throw new RocksDBException("a table could not be written; the disk may be full");
      });
    }
  }

  /** Lets go of the tables that a compaction has replaced, and that only idle iterators keep. */
  void closeIdleIterators() {
    use(() -> {
      iterators.expire();
      return iterators;
    });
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
      if (life.writeLock().tryLock(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        try (tuning;
            unlogged;
            rocks) {
          closed = true;
          iterators.expire();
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
      throw fail(e);
    } catch (IOException e) {
      throw stop(e);

    } finally {
      life.readLock().unlock();
    }
  }

  private UncheckedIOException fail(RocksDBException cause) {
    diagnosis.record(cause);
    return stop(cause);
  }

  private UncheckedIOException stop(Exception cause) {
    var failure = new IOException("the store has failed: " + cause.getMessage(), cause);
    onFailure.accept(failure);
    return new UncheckedIOException(failure);
  }

  private static ReadOptions inBulkBelow(Slice bound) {
    return new ReadOptions()
        .setIterateUpperBound(bound)
        .setTotalOrderSeek(true)
        .setFillCache(false);
  }

  static long tableBytes(RocksDB rocks) throws RocksDBException {
    return rocks.getLongProperty("rocksdb.total-sst-files-size");
  }
}
