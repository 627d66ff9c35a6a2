package dev.holdfast.server.store;

import dev.holdfast.replication.port.StoreReader.Cursor;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The database, with the latest folds in front of it. The store's thread fills one {@link
 * Generation} while another thread drains the one before. Any thread may read.
 */
final class WriteBack {
  private final Database database;
  private final Semaphore drained = new Semaphore(1);
  private final BlockingQueue<Generation> drains = new ArrayBlockingQueue<>(1);
  private final LongAdder keysWritten = new LongAdder();

  /** Replaced only by the thread that holds {@link #drained}. */
  private volatile Layers layers = new Layers(new Generation(), new Generation());

  private record Layers(Generation filling, Generation draining) {}

  WriteBack(Database database) {
    this.database = database;
  }

  byte @Nullable [] get(Space space, byte[] key) {
    Layers seen = layers;
    byte[] value = seen.filling.get(space, key);
    if (value == Sieve.UNKNOWN) {
      value = seen.draining.get(space, key);
    }
    return value == Sieve.UNKNOWN ? database.get(space.qualify(key)) : value;
  }

  /**
   * Visits a range as it was at one moment. Returns false, having visited nothing, if the layers
   * moved before it could begin, or if the space is no longer live.
   *
   * @param to null for the end of the space, which is read in bulk
   */
  boolean tryScan(
      Space space, byte[] from, byte @Nullable [] to, BooleanSupplier isLive, Cursor cursor) {
    Layers seen = layers;
    Merge upper = seen.filling.layOver(space, from, to, cursor);
    Merge lower = seen.draining.layOver(space, from, to, upper);
    Database.Scan outcome =
        database.scanIf(
            () -> layers == seen && isLive.getAsBoolean(),
            space.qualify(from),
            to == null ? space.end() : space.qualify(to),
            to == null,
            null,
            (key, value) -> lower.visit(Space.unqualify(key), value));
    if (outcome == Database.Scan.ENDED && lower.finish()) {
      upper.finish();
    }
    return outcome != Database.Scan.NOT_BEGUN;
  }

  /** For the store's thread. */
  Generation filling() {
    return layers.filling;
  }

  /**
   * For the store's thread: starts a new generation if this one is due, or if the store is {@code
   * idle}. While the last is still draining it does not, unless this one can take no more.
   */
  void turnOverIfDue(boolean idle) throws InterruptedException {
    Generation filling = filling();
    if (filling.isOverfull()) {
      drained.acquire();
    } else if (!(filling.isDue() || (idle && !filling.isEmpty())) || !drained.tryAcquire()) {
      return;
    }
    layers = new Layers(new Generation(), filling);
    drains.add(filling);
  }

  /** For the draining thread. */
  void drainNext() throws InterruptedException {
    Generation generation = drains.take();
    keysWritten.add(generation.drainInto(database));
    layers = new Layers(layers.filling, new Generation());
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
}
