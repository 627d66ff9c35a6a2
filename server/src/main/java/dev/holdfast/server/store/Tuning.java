package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileWriter;

/** RocksDB's options, and the native objects that must live as long as the database does. */
final class Tuning implements AutoCloseable {
  private static final long KIB = 1 << 10;
  private static final long MIB = 1 << 20;

  /** The most that the store asks of the disk at once. */
  static final int SIP_BYTES = 256 << 10;

  private static final long MEMTABLE_BYTES = 64 * MIB;
  private static final long CACHE_BYTES = 128 * MIB;
  private static final long DELETED_BYTES_PER_SECOND = 128 * MIB;
  private static final long DELETED_AT_ONCE_BYTES = 2 * MIB;

  /** Past this many times the store's own size, dead tables are deleted at once after all. */
  private static final double TRASH_RATIO_MAX = 8;

  private final Cache cache = new LRUCache(CACHE_BYTES, 4, false, 0.5);
  private final BloomFilter filter = new BloomFilter(10);
  private final SstFileManager tables = slowDeleter();
  private final Options options = new Options();
  private final EnvOptions tableWriting = new EnvOptions();

  Tuning(boolean create) {
    options.setCreateIfMissing(create).setErrorIfExists(create);
    stopAtAnyError();
    boundMemory();
    makeMissesCheap();
    yieldToTheLog();
    leaveCompactionsTime();
    staySmall();
  }

  Options options() {
    return options;
  }

  /** Returns a writer of tables like RocksDB's own, which the caller must close. */
  SstFileWriter newTableWriter() {
    return new SstFileWriter(tableWriting, options);
  }

  long cachedBytes() {
    return cache.getUsage();
  }

  /** The size of all table files, those that are not yet or no longer in use included. */
  long fileBytes() {
    return tables.getTotalSize();
  }

  void setDeletingAtOnce(boolean atOnce) {
    tables.setDeleteRateBytesPerSecond(atOnce ? 0 : DELETED_BYTES_PER_SECOND);
  }

  private void stopAtAnyError() {
    options.setParanoidChecks(true).setMaxBgErrorResumeCount(0);
    // All tables are opened at the start: a missing one shows at once, and no read can fail for
    // want of a descriptor.
    options.setMaxOpenFiles(-1).setMaxFileOpeningThreads(4);
    // Closing is the same as crashing, so there is one way to start and it is always exercised.
    options.setAvoidFlushDuringShutdown(true);
  }

  /** At most three memtables and the cache, which holds the indexes and filters too: 320 MiB. */
  private void boundMemory() {
    options.setWriteBufferSize(MEMTABLE_BYTES).setMaxWriteBufferNumber(3);
    options.setTableFormatConfig(
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setBlockSize(8 * KIB)
            .setFilterPolicy(filter)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true));
  }

  /** Most reads look for an object or a request key that is in few of the tables, or in none. */
  private void makeMissesCheap() {
    options.useCappedPrefixExtractor(Space.PREFIX_BYTES + StoreReader.PREFIX_BYTES);
    options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.03);
    // The first read after a range deletion sorts all of those that its memtable holds.
    options.setMemtableMaxRangeDeletions(1_000);
  }

  /**
   * A sync of the log waits behind whatever the disk has queued, so tables go out in sips.
   * RocksDB's rate limiter is of no use: it waits by the wall clock, and hangs when that is set
   * back.
   */
  private void yieldToTheLog() {
    options.setSstFileManager(tables);
    options.setBytesPerSync(SIP_BYTES).setWritableFileMaxBufferSize(SIP_BYTES);
    tableWriting
        .setBytesPerSync(SIP_BYTES)
        .setWritableFileMaxBufferSize(SIP_BYTES)
        .setAllowFallocate(false);
    options.setCompressionType(CompressionType.LZ4_COMPRESSION).setMaxBackgroundJobs(3);
  }

  /**
   * Freeing a large file's blocks can hold up the whole disk, above all where they are discarded at
   * once. So a dead table is cut shorter, a little at a time.
   */
  private static SstFileManager slowDeleter() {
    try {
      return new SstFileManager(
          Env.getDefault(), null, DELETED_BYTES_PER_SECOND, TRASH_RATIO_MAX, DELETED_AT_ONCE_BYTES);
    } catch (RocksDBException e) {
      throw new IllegalStateException("it was given no folder, and so nothing to fail on", e);
    }
  }

  /** However late a compaction begins, many more tables may come before writes are slowed. */
  private void leaveCompactionsTime() {
    options
        .setLevel0FileNumCompactionTrigger(CompactionTrigger.FEW_TABLES)
        .setLevel0SlowdownWritesTrigger(2 * CompactionTrigger.MANY_TABLES)
        .setLevel0StopWritesTrigger(3 * CompactionTrigger.MANY_TABLES);
  }

  private void staySmall() {
    options.setAllowFAllocate(false).setMaxManifestFileSize(16 * MIB);
    options.setInfoLogLevel(InfoLogLevel.WARN_LEVEL).setMaxLogFileSize(MIB).setKeepLogFileNum(2);
    options.setStatsDumpPeriodSec(0).setStatsPersistPeriodSec(0);
  }

  @Override
  public void close() {
    options.close();
    tableWriting.close();
    tables.close();
    filter.close();
    cache.close();
  }
}
