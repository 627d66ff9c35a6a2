package dev.holdfast.server.disk;

import dev.holdfast.server.store.RocksStore;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether the disk is so short of room that what the node has taken on may need the rest, and
 * meanwhile has the store give back what is deleted, and take no room that is not there (F1). For
 * one thread, which may block.
 */
public final class Headroom {
  private static final Logger log = LoggerFactory.getLogger(Headroom.class);

  /** For the log between checkpoints, and for the entries that the store has yet to get. */
  static final long WRITING_BYTES = 256L << 20;

  /** What tidying leaves alone, for the timers, messages and calls that go on meanwhile. */
  static final long UNTOUCHED_BYTES = WRITING_BYTES / 4;

  /** What no entry or snapshot gets, so that the node can stay up and start again. */
  static final long LAST_BYTES = UNTOUCHED_BYTES / 2;

  /** Writes still get in for a few seconds, and tidying could not tell what room they leave. */
  private static final int CHECKS_BEFORE_TIDYING = 10;

  private static final int CHECKS_PER_TIDYING = 300;

  /** More than a second of writes takes, with its log and its compactions. */
  private static final long NEAR_BYTES = 1L << 30;

  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int GLANCES_PER_PERIOD = 20;

  /** What timers, messages and answers may add to a short disk's store. It takes twice that. */
  static final long GROWTH_BYTES_MAX = WRITING_BYTES / 4;

  private final LongSupplier freeBytes;
  private final RocksStore store;
  private long checksShort;
  private int checksUntilTidying;
  private long copiesRetired;
  private boolean isNearlyShort;
  private boolean isExhausted;

  /** The store's least size since the disk got short. */
  private long leastStoredBytes = Long.MAX_VALUE;

  /** The store's own thread asks for {@code freeBytes} too. */
  public Headroom(LongSupplier freeBytes, RocksStore store) {
    this.freeBytes = freeBytes;
    this.store = store;
  }

  /** Call it in turn with {@link #awaitNextCheck}. */
  public boolean isShort() {
    long free = look();
    long wanted = wantedBytes();
    isNearlyShort = free >= wanted && free - wanted < NEAR_BYTES;
    leastStoredBytes =
        free >= wanted ? Long.MAX_VALUE : Math.min(leastStoredBytes, store.storedBytes());
    boolean wasExhausted = isExhausted;
    isExhausted = isExhaustedWith(free);
    if (isExhausted && !wasExhausted) {
      log.warn(
          "The disk's reserve is running out, with {} MB free. A shard's messages, and its timers"
              + " and answers that free no room, wait if it has no majority without such disks",
          free >> 20);
    }
    if (free >= wanted) {
      if (checksShort > 0) {
        log.info("The disk has room again");
      }
      checksShort = 0;
      return false;
    }
    reviewTidying(isExhausted && !wasExhausted);
    if (checksShort++ % CHECKS_PER_TIDYING == 0) {
      log.warn(
          "The disk has {} MB free, and should have {} MB. A shard refuses its clients' writes"
              + " unless a majority of its replicas have room",
          free >> 20,
          wanted >> 20);
    }
    return true;
  }

  /**
   * Whether, at the last check, even the work that the node has taken on had to stop. Work that
   * adds little goes on while the disk is only short, since it may be what frees the room.
   */
  public boolean isExhausted() {
    return isExhausted;
  }

  /**
   * Waits a second, or until the disk gets short or exhausted: a second's writes could take all
   * that is left.
   */
  public void awaitNextCheck() throws InterruptedException {
    boolean isShort = checksShort > 0;
    if (!isShort && !isNearlyShort) {
      Thread.sleep(PERIOD);
      return;
    }
    for (int i = 0; i < GLANCES_PER_PERIOD; i++) {
      Thread.sleep(PERIOD.dividedBy(GLANCES_PER_PERIOD));
      long free = look();
      if (isShort ? !isExhausted && isExhaustedWith(free) : free < wantedBytes()) {
        return;
      }
    }
  }

  /** What is free beyond the room that the log and the store may need. Any thread may ask. */
  public long spareBytes() {
    return freeBytes.getAsLong() - wantedBytes();
  }

  /** A file system that does not tell its size also says that nothing is free. */
  public static LongSupplier freeBytesOf(Path folder) {
    File file = folder.toFile();
    return () -> file.getTotalSpace() == 0 ? Long.MAX_VALUE : file.getUsableSpace();
  }

  /** For a store that has just been opened. */
  void reviewCompactions() {
    store.fitCompactionsInto(freeBytes.getAsLong() - UNTOUCHED_BYTES);
  }

  /** Returns what is free, and keeps the store within that. */
  private long look() {
    long free = freeBytes.getAsLong();
    store.fitCompactionsInto(free - UNTOUCHED_BYTES);
    store.fitWritesInto(free - LAST_BYTES);
    return free;
  }

  private void reviewTidying(boolean isNewlyExhausted) {
    long retired = store.copiesRetired();
    if (checksShort == 0) {
      checksUntilTidying = CHECKS_BEFORE_TIDYING;
    } else if (--checksUntilTidying == 0) {
      checksUntilTidying = CHECKS_PER_TIDYING;
      store.tidy(() -> freeBytes.getAsLong() - UNTOUCHED_BYTES);
    } else if (isNewlyExhausted || retired > copiesRetired) {
      checksUntilTidying = Math.min(checksUntilTidying, CHECKS_BEFORE_TIDYING);
    }
    copiesRetired = retired;
  }

  private boolean isExhaustedWith(long free) {
    return free < UNTOUCHED_BYTES || store.storedBytes() - leastStoredBytes > GROWTH_BYTES_MAX;
  }

  private long wantedBytes() {
    return WRITING_BYTES + store.owedBytes();
  }
}
