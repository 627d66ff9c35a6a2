package dev.holdfast.server.disk;

import dev.holdfast.server.store.RocksStore;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether the disk is so short of room that what the node has taken on may need the rest, and
 * meanwhile has the store give back what is deleted. For one thread, which may block.
 */
public final class Headroom {
  private static final Logger log = LoggerFactory.getLogger(Headroom.class);

  /** For the log between checkpoints, and for the tables that are still in memory. */
  static final long WRITING_BYTES = 256L << 20;

  /**
   * A compaction writes its new tables before it deletes the old, but never many more than this.
   */
  static final long COMPACTION_BYTES_MAX = 2L << 30;

  private static final int CHECKS_PER_TIDYING = 300;

  private final LongSupplier freeBytes;
  private final RocksStore store;
  private long checksShort;

  public Headroom(LongSupplier freeBytes, RocksStore store) {
    this.freeBytes = freeBytes;
    this.store = store;
  }

  /** Call it about once a second. */
  public boolean isShort() {
    long free = freeBytes.getAsLong();
    long compactionBytes = Math.min(store.counters().diskBytes(), COMPACTION_BYTES_MAX);
    long wanted = WRITING_BYTES + compactionBytes;
    if (free >= wanted) {
      if (checksShort > 0) {
        log.info("The disk has room again");
      }
      checksShort = 0;
      return false;
    }
    if (checksShort++ % CHECKS_PER_TIDYING == 0) {
      log.warn(
          "The disk has {} MB free, and should have {} MB. A shard refuses its clients' writes"
              + " unless a majority of its replicas have room",
          free >> 20,
          wanted >> 20);
      // With less, tidying could itself fill the disk and stop a node that still serves reads.
      if (free >= compactionBytes + WRITING_BYTES / 4) {
        store.tidy();
      }
    }
    return true;
  }
}
