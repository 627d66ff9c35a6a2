package dev.holdfast.server.turn;

import dev.holdfast.runtime.port.HeapGauge;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import javax.management.NotificationEmitter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that the application is filling the heap, while there is still room to act.
 *
 * <p>The application can have kept no more than it has allocated since the last collection. Only
 * when that much would nearly fill the heap is a full collection forced, to see what is really
 * kept. So a busy node that makes garbage pays nothing. If more than the limit survives, that is a
 * shortage, and the runtime drops all instances. If it goes on growing all the same, the code that
 * allocated nearly all of the growth is blamed.
 *
 * <p>What survives is read from the old generation, to which a forced collection moves it. The heap
 * as a whole also holds all the garbage that was made while the collector ran.
 */
public final class LeakDetector implements HeapGauge {
  private static final Logger log = LoggerFactory.getLogger(LeakDetector.class);

  static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Just above the sum of the shares in {@link dev.holdfast.server.process.HeapBudget}. */
  private static final long LIMIT_BYTES = HEAP_BYTES / 32 * 22;

  /** Short of this, a heap is left to the collector until that finds too much of it alive. */
  private static final long NEARLY_FULL_BYTES =
      Math.max(LIMIT_BYTES, HEAP_BYTES - Math.max(256 << 20, HEAP_BYTES / 8));

  /** The least that the application allocates between two forced collections. */
  private static final long STEP_BYTES = HEAP_BYTES / 32;

  /** Code that allocates this much at a time could outrun the collector, so it waits for it. */
  static final long LARGE_BYTES = HEAP_BYTES / 1024;

  private static final int USERS_MAX = 1024;

  /** There is one for each heap. */
  public static final LeakDetector INSTANCE = new LeakDetector();

  private final AtomicLong allocatedBytes = new AtomicLong();
  private final AtomicReference<@Nullable Object> culprit = new AtomicReference<>();
  private volatile long checkAtBytes = NEARLY_FULL_BYTES - usedBytes();
  private volatile long collectAboveBytes = NEARLY_FULL_BYTES;
  private volatile int shortages;

  /** What the heap held at the last shortage, or 0 if it has been within the limit since. */
  private volatile long shortageBytes;

  // The lock guards the rest.
  private final Map<Object, Long> bytesSinceShortage = new HashMap<>();
  private long allocatedAtShortage;
  private long allocatedAtCheck;
  private CompletableFuture<Void> check = CompletableFuture.completedFuture(null);

  private LeakDetector() {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      // ZGC reports the pauses within a collection too, when nothing has been freed yet.
      if (collector instanceof NotificationEmitter ends
          && !collector.getName().endsWith("Pauses")) {
        boolean major = collector.getName().contains("Major");
        ends.addNotificationListener((_, _) -> onCollected(major), null, null);
      }
    }
  }

  @Override
  public boolean charge(Object user, long bytes) {
    boolean large = bytes >= LARGE_BYTES;
    // A large array gets pages of its own, which may be twice its size.
    long weight = large ? 2 * bytes : bytes;
    if (shortageBytes != 0) {
      tally(user, weight);
    }
    if (allocatedBytes.addAndGet(weight) >= checkAtBytes) {
      CompletableFuture<Void> running = startCheck();
      if (large) {
        running.join();
      }
    }
    Object blamed = culprit.get();
    return blamed != null && blamed.equals(user) && culprit.compareAndSet(blamed, null);
  }

  @Override
  public int shortages() {
    return shortages;
  }

  private synchronized void tally(Object user, long bytes) {
    if (bytesSinceShortage.size() < USERS_MAX || bytesSinceShortage.containsKey(user)) {
      bytesSinceShortage.merge(user, bytes, Long::sum);
    }
  }

  private void onCollected(boolean major) {
    if (major) {
      collectAboveBytes = oldBytes() > LIMIT_BYTES ? LIMIT_BYTES : NEARLY_FULL_BYTES;
    }
    scheduleCheck();
  }

  private synchronized void scheduleCheck() {
    checkAtBytes =
        Math.max(
            allocatedAtCheck + STEP_BYTES, allocatedBytes.get() + collectAboveBytes - usedBytes());
  }

  private synchronized CompletableFuture<Void> startCheck() {
    if (check.isDone() && allocatedBytes.get() >= checkAtBytes) {
      check =
          CompletableFuture.runAsync(
              this::check, Thread.ofPlatform().name("leak-detector").daemon()::start);
    }
    return check;
  }

  private void check() {
    if (usedBytes() > collectAboveBytes) {
      System.gc();
      judge(oldBytes());
    } else {
      judge(0);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // It is written only under the lock.
  private synchronized void judge(long keptBytes) {
    allocatedAtCheck = allocatedBytes.get();
    if (keptBytes <= LIMIT_BYTES) {
      shortageBytes = 0;
    } else if (keptBytes > shortageBytes + STEP_BYTES / 2) {
      log.warn(
          "{} MiB of a heap of {} MiB are in use after a full collection, so all objects are built"
              + " afresh. Look for a field of the application's that keeps growing",
          keptBytes >> 20,
          HEAP_BYTES >> 20);
      if (shortageBytes != 0) {
        blame(keptBytes - shortageBytes, allocatedAtCheck - allocatedAtShortage);
      }
      bytesSinceShortage.clear();
      allocatedAtShortage = allocatedAtCheck;
      shortageBytes = keptBytes;
      shortages++;
    }
    scheduleCheck();
  }

  /**
   * Blames a user only if it allocated about as much as the heap grew, and all others together too
   * little to explain that. So a hot object is not blamed for the slow leak of another.
   */
  private void blame(long growthBytes, long allBytes) {
    bytesSinceShortage.forEach((user, bytes) -> {
      if (bytes >= growthBytes * 3 / 4
          && bytes <= growthBytes * 4
          && allBytes - bytes < growthBytes / 2) {
        log.error(
            "{} is filling the heap, and is stopped. If it keeps that memory in a static field,"
                + " only a restart of this node frees it",
            user);
        culprit.set(user);
      }
    });
  }

  /** A collector without generations has only the whole heap to go by. */
  private static long oldBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().contains("Old"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .findAny()
        .orElseGet(LeakDetector::usedBytes);
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
