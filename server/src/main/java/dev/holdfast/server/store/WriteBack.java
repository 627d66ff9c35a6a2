package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader.Cursor;
import dev.holdfast.server.store.buffer.MergedScan;
import dev.holdfast.server.store.buffer.WriteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The database, with the latest applies in front of it. The store's thread fills one {@link
 * StoreGeneration} while another thread drains the one before. Any thread may read.
 */
final class WriteBack {
  private static final int[] STEP_ROWS = {64, 1024};

  /**
   * Each snapshot hurries a drain at both its ends. A dozen a second would hold up the log's syncs,
   * and their small tables would bring on compactions. So in a busy store they share drains.
   */
  private static final long BUSY_AGE_NANOS_MIN = 250_000_000;

  private static final long BUSY_NANOS_PER_BYTE = 1_000;

  private final Database database;
  private final Semaphore drained = new Semaphore(1);
  private final BlockingQueue<StoreGeneration> drains = new ArrayBlockingQueue<>(1);
  private final LongAdder keysWritten = new LongAdder();

  /** Replaced only by the thread that holds {@link #drained}. */
  private volatile Layers layers = new Layers(new StoreGeneration(), StoreGeneration.NONE);

  private boolean isBusy;

  private record Layers(StoreGeneration filling, StoreGeneration draining) {}

  WriteBack(Database database) {
    this.database = database;
  }

  byte @Nullable [] get(Space space, byte[] key) {
    Layers seen = layers;
    byte[] value = seen.filling.buffer(space, key, key).get(key);
    if (value == WriteBuffer.UNKNOWN) {
      value = seen.draining.buffer(space, key, key).get(key);
    }
    if (value != WriteBuffer.UNKNOWN) {
      return value;
    }
    return database.prefixes().mayHave(key, key) ? database.get(space.qualify(key)) : null;
  }

  /**
   * Visits a range as it was at one moment. Returns false, having visited nothing, if the layers
   * moved before it could begin, or if the space is no longer live.
   *
   * <p>The iterator may or may not show the draining generation, which makes no difference under
   * its buffer. But it must show nothing of the filling one, which is so if that is still filling.
   */
  boolean tryScan(Space space, byte[] from, byte[] to, BooleanSupplier isLive, Cursor cursor) {
    Layers seen = layers;
    WriteBuffer buffer =
        seen.filling.buffer(space, from, to).after(seen.draining.buffer(space, from, to));
    if (!database.prefixes().mayHave(from, to)) {
      boolean isStillLive = isLive.getAsBoolean();
      if (isStillLive && buffer != WriteBuffer.EMPTY) {
        buffer.scan(from, to, cursor).finishBelow(null);
      }
      return isStillLive;
    }
    return database.read(
        from,
        to,
        rows -> {
          if (layers.filling != seen.filling || !isLive.getAsBoolean()) {
            return false;
          }
          if (buffer == WriteBuffer.EMPTY) {
            rows.scan(space, from, to, cursor);
          } else {
            merge(rows, space, from, to, buffer.scan(from, to, cursor));
          }
          return true;
        });
  }

  /** For the store's thread. */
  StoreGeneration filling() {
    return layers.filling;
  }

  /**
   * For the store's thread: starts a new generation if this one is due, or if the store is {@code
   * idle}. While the last is still draining it does not, unless this one can take no more.
   */
  void turnOverIfDue(boolean idle) throws InterruptedException {
    StoreGeneration filling = filling();
    if (filling.isOverfull()) {
      drained.acquire();
    } else if (!(filling.isDue() || mayHurry(filling) || (idle && !filling.isEmpty()))
        || !drained.tryAcquire()) {
      return;
    }
    if (filling.ageNanos() >= BUSY_AGE_NANOS_MIN) {
      isBusy = filling.bytes() * BUSY_NANOS_PER_BYTE > filling.ageNanos();
    }
    layers = new Layers(new StoreGeneration(), filling);
    drains.add(filling);
  }

  private boolean mayHurry(StoreGeneration filling) {
    return filling.isHurried() && (!isBusy || filling.ageNanos() >= BUSY_AGE_NANOS_MIN);
  }

  /** For the draining thread. */
  void drainNext() throws InterruptedException {
    StoreGeneration generation = drains.take();
    generation.drainInto(database, keysWritten);
    layers = new Layers(layers.filling, StoreGeneration.NONE);
    drained.release();
    generation.drained();
  }

  long keysWritten() {
    return keysWritten.sum();
  }

  long memoryBytes() {
    Layers seen = layers;
    return seen.filling.bytes() + seen.draining.bytes();
  }

  /**
   * To find its next row, RocksDB steps over every tombstone, and over every row of a drain that is
   * under way. A reader who stops early may never need that row, so at first RocksDB is asked only
   * as far as a few of the buffer's rows reach.
   */
  private static void merge(
      RowIterator rows, Space space, byte[] from, byte[] to, MergedScan merged)
      throws RocksDBException {
    byte[] start = from;
    for (int step = 0; start != null; step++) {
      byte[] bound = step < STEP_ROWS.length ? merged.keyAhead(STEP_ROWS[step]) : null;
      boolean isCutShort = rows.scan(space, start, bound == null ? to : bound, merged);
      start = isCutShort || !merged.finishBelow(bound) ? null : bound;
    }
  }
}
