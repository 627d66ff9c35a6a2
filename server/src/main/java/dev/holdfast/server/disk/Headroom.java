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

  /** What tidying leaves alone, for the timers, messages and calls that go on meanwhile. */
  static final long UNTOUCHED_BYTES = WRITING_BYTES / 4;

  /** Writes still get in for a few seconds, and tidying could not tell what room they leave. */
  private static final int CHECKS_BEFORE_TIDYING = 10;

  private static final int CHECKS_PER_TIDYING = 300;

  private final LongSupplier freeBytes;
  private final RocksStore store;
  private long checksShort;

  /** The store's own thread asks for {@code freeBytes} too. */
  public Headroom(LongSupplier freeBytes, RocksStore store) {
    this.freeBytes = freeBytes;
    this.store = store;
  }

  /** Call it about once a second. */
  public boolean isShort() {
    long free = freeBytes.getAsLong();
    long wanted =
        WRITING_BYTES + Math.min(store.counters().diskBytes(), RocksStore.COMPACTION_BYTES_MAX);
    if (free >= wanted) {
      if (checksShort > 0) {
        log.info("The disk has room again");
      }
      checksShort = 0;
      return false;
    }
    long phase = checksShort++ % CHECKS_PER_TIDYING;
    if (phase == 0) {
      log.warn(
          "The disk has {} MB free, and should have {} MB. A shard refuses its clients' writes"
              + " unless a majority of its replicas have room",
          free >> 20,
          wanted >> 20);
    } else if (phase == CHECKS_BEFORE_TIDYING) {
      store.tidy(() -> freeBytes.getAsLong() - UNTOUCHED_BYTES);
    }
    return true;
  }
}
