package dev.holdfast.server.store;

import java.util.function.LongSupplier;

/**
 * A compaction of the whole database, which runs only if the disk has room for what it writes. A
 * write that failed would stop a node that still serves reads.
 */
final class Tidying {
  /** What a table adds to a key and its value, with its share of the index and the filter. */
  private static final int ROW_BYTES = 24;

  private final Database database;
  private final LongSupplier spareBytes;
  private long liveBytes;
  private volatile long writtenBytesMax = Long.MAX_VALUE;

  Tidying(Database database, LongSupplier spareBytes) {
    this.database = database;
    this.spareBytes = spareBytes;
  }

  void run() {
    if (fits(Long.MAX_VALUE)) {
      database.compact();
    } else if (fitsWithoutWhatIsDeleted()) {
      writtenBytesMax = liveBytes;
      database.compact();
      writtenBytesMax = Long.MAX_VALUE;
    }
  }

  /** While it runs, this may be far less than the size of the tables that it reads. */
  long writtenBytesMax() {
    return writtenBytesMax;
  }

  /** The tables' size says nothing of how much is deleted, so what is left must be counted. */
  private boolean fitsWithoutWhatIsDeleted() {
    long bytesMax = spareBytes.getAsLong();
    boolean isTooMuch =
        database.scan(
            Space.CATALOG.start(),
            Space.UNUSED.start(),
            null,
            (key, value) -> {
              liveBytes += key.length + value.length + ROW_BYTES;
              return liveBytes <= bytesMax;
            });
    // A compaction also keeps the deleted rows that a pin shows.
    return !isTooMuch && !database.isPinned() && fits(liveBytes);
  }

  /** What is still in memory is written twice: it is flushed first, and then compacted. */
  private boolean fits(long keptBytesMax) {
    long flushed = Math.min(database.unflushedBytes(), keptBytesMax);
    long compacted = Math.min(database.diskBytes() + flushed, keptBytesMax);
    return flushed + Math.min(compacted, RocksStore.COMPACTION_BYTES_MAX) <= spareBytes.getAsLong();
  }
}
