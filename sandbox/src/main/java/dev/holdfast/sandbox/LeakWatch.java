package dev.holdfast.sandbox;

import static dev.holdfast.sandbox.StoppableThread.KEPT_BYTES_MAX;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Notices that far more survives collections than a node's budgets allow. If the application's
 * static fields hold it, only a reload frees it.
 */
final class LeakWatch {
  /** A heap that a reload has not emptied is not the application's leak, and gets no second one. */
  private static final long ROOMY_BYTES = CheckedThread.HEAP_BYTES / 2;

  private static final long BETWEEN_COLLECTIONS_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long WAIT_NANOS = Duration.ofMillis(10).toNanos();
  private static final int WAITS_MAX = 500;

  interface Reload {
    void run() throws InterruptedException;
  }

  private final LongSupplier keptBytes;
  private final IntSupplier shortages;
  private volatile int shortagesReviewed;
  private volatile boolean wasRoomy;
  private volatile boolean isReloading;
  private boolean awaitsEffect;
  private long collectedAtNanos = System.nanoTime() - BETWEEN_COLLECTIONS_NANOS;

  LeakWatch(LongSupplier keptBytes, IntSupplier shortages) {
    this.keptBytes = keptBytes;
    this.shortages = shortages;
    shortagesReviewed = shortages.getAsInt();
  }

  /** For a worker, before a turn: a fast leak would use up the reserve before any reload ended. */
  void awaitRoom() {
    for (int waits = 0; waits < WAITS_MAX && holdsTurns(); waits++) {
      LockSupport.parkNanos(WAIT_NANOS);
    }
  }

  /** Whether a reload to empty the heap is under way, or is overdue. Any thread may ask. */
  boolean holdsTurns() {
    return isReloading || (shortages.getAsInt() != shortagesReviewed && seemsFilled());
  }

  /** Runs {@code reload} once each time that the heap has gone from half empty to nearly full. */
  void review(Reload reload) throws InterruptedException {
    int seen = shortages.getAsInt();
    if (keptBytes.getAsLong() < ROOMY_BYTES) {
      wasRoomy = true;
    }
    boolean seemedFilled = seemsFilled();
    boolean isDue = System.nanoTime() - collectedAtNanos >= BETWEEN_COLLECTIONS_NANOS;
    if ((seemedFilled || awaitsEffect) && (isDue || holdsTurns())) {
      long liveBytes = collect();
      awaitsEffect = seemedFilled && liveBytes > KEPT_BYTES_MAX - HeapReserve.BYTES;
      if (awaitsEffect) {
        isReloading = true;
        reload.run();
        wasRoomy = collect() < ROOMY_BYTES;
        HeapReserve.INSTANCE.maintain();
        seen = shortages.getAsInt();
        isReloading = false;
      }
    }
    shortagesReviewed = seen;
  }

  private boolean seemsFilled() {
    return wasRoomy && keptBytes.getAsLong() > KEPT_BYTES_MAX;
  }

  /** Much of the old generation may be garbage, as the last load is. Returns what is left. */
  private long collect() {
    System.gc();
    collectedAtNanos = System.nanoTime();
    return keptBytes.getAsLong();
  }
}
