package dev.holdfast.server.store;

import dev.holdfast.server.store.buffer.WriteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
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
    byte[] value = seen.filling.buffer(space).get(key);
    if (value == WriteBuffer.UNKNOWN) {
      value = seen.draining.buffer(space).get(key);
    }
    return value == WriteBuffer.UNKNOWN ? database.get(space.qualify(key), null) : value;
  }

  /**
   * Returns a space as it is now. The database may or may not have the draining generation yet,
   * which makes no difference under its buffer. But it must have nothing of the filling one, which
   * is so if that is still filling once the database has been pinned.
   */
  SpaceSnapshot snapshot(Space space) {
    while (true) {
      Layers seen = layers;
      WriteBuffer buffer = seen.filling.buffer(space).after(seen.draining.buffer(space));
      var snapshot = new SpaceSnapshot(space, buffer, database);
      if (layers.filling == seen.filling) {
        return snapshot;
      }
      snapshot.close();
    }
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
    generation.drainInto(database, keysWritten);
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
