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
 * meanwhile has the store give back what is deleted. For one thread, which may block.
 */
public final class Headroom {
  private static final Logger log = LoggerFactory.getLogger(Headroom.class);

  /** For the log between checkpoints, and for the entries that the store has yet to get. */
  static final long WRITING_BYTES = 256L << 20;

  /** What tidying leaves alone, for the timers, messages and calls that go on meanwhile. */
  static final long UNTOUCHED_BYTES = WRITING_BYTES / 4;

  /** Writes still get in for a few seconds, and tidying could not tell what room they leave. */
  private static final int CHECKS_BEFORE_TIDYING = 10;

  private static final int CHECKS_PER_TIDYING = 300;

  /** More than a second of writes takes, with its log and its compactions. */
  private static final long NEAR_BYTES = 1L << 30;

  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int GLANCES_PER_PERIOD = 20;

  private final LongSupplier freeBytes;
  private final RocksStore store;
  private long checksShort;
  private boolean isNearlyShort;

  /** The store's own thread asks for {@code freeBytes} too. */
  public Headroom(LongSupplier freeBytes, RocksStore store) {
    this.freeBytes = freeBytes;
    this.store = store;
  }

  /** Call it in turn with {@link #awaitNextCheck}. */
  public boolean isShort() {
    long free = freeBytes.getAsLong();
    long wanted = wantedBytes();
    isNearlyShort = free >= wanted && free - wanted < NEAR_BYTES;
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

  /**
   * Waits a second, or until the disk gets short: a second's writes could take all that is left.
   */
  public void awaitNextCheck() throws InterruptedException {
    if (!isNearlyShort) {
      Thread.sleep(PERIOD);
      return;
    }
    for (int i = 0; i < GLANCES_PER_PERIOD; i++) {
      Thread.sleep(PERIOD.dividedBy(GLANCES_PER_PERIOD));
      if (freeBytes.getAsLong() < wantedBytes()) {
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

  private long wantedBytes() {
    return WRITING_BYTES + store.owedBytes();
  }
}
