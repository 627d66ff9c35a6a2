package dev.holdfast.sandbox;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a {@link HelperThread}. Its task is {@linkplain #abort stopped} at its next
 * {@linkplain CancellationPoints checkpoint} once it has been given up, or if it is about to
 * exhaust the heap.
 */
final class StoppableThread extends CheckedThread {
  private static final long ARRAY_BYTES_MAX = HEAP_BYTES / 8;

  /** A task that has allocated less than this is not what makes the heap short. */
  private static final long MODEST_BYTES = HEAP_BYTES / 64;

  /** Just above the sum of the shares in {@code HeapBudget}, and the reserve. */
  static final long KEPT_BYTES_MAX = HEAP_BYTES / 32 * 22 + HeapReserve.BYTES;

  /** Most of a heap's use may be garbage, so above this a collection has to tell. */
  private static final long USED_BYTES_MAX = HEAP_BYTES / 32 * 25;

  /** So many tasks may wait for one reload while their callers go on without them. */
  private static final int PAUSED_MAX = 1024;

  /** A task takes one more place for each such share that it may hold of a 16th of the heap. */
  private static final long PLACE_BYTES = HEAP_BYTES / 16 / PAUSED_MAX;

  private static final Semaphore PLACES_TO_PAUSE = new Semaphore(PAUSED_MAX);

  /** After this many ever larger allocations, a task is taken to be doubling a buffer. */
  private static final int GROWTHS_MAX = 4;

  private static final int CAUSES_MAX = 8;

  /** Its caller waits out so many collections. A task that keeps causing more is no modest one. */
  private static final int EXCUSED_COLLECTIONS_MAX = 4;

  private volatile boolean isExcused;
  private int collections;
  private volatile boolean givenUp;
  private volatile boolean unawaited;
  private Runnable onPause = () -> {};
  private int places;
  private long allocatedAtStart;
  private int untilReading;
  private int stride;
  private long allocatedAtReading;
  private long allocatedAtCollection;
  private long leastUsedBytes;
  private long largestStepBytes;
  private int growths;
  private @Nullable ApplicationLoader spoiledByOverflow;
  private Object call = this;
  private boolean hasSpoiled;

  StoppableThread(Runnable work, String name) {
    super(work, name);
  }

  /**
   * Runs a task on this thread.
   *
   * @param onPause is told if the task waits to be stopped, and its caller may go on meanwhile
   */
  void runMetered(Runnable task, Runnable onPause) {
    this.onPause = onPause;
    stride = STRIDE_MIN;
    untilReading = STRIDE_MIN;
    leastUsedBytes = HEAP_BYTES;
    largestStepBytes = 0;
    growths = 0;
    collections = 0;
    hasSpoiled = false;
    allocatedAtReading = METER.getCurrentThreadAllocatedBytes();
    allocatedAtCollection = allocatedAtReading;
    allocatedAtStart = allocatedAtReading;
    task.run();
    if (places > 0) {
      PLACES_TO_PAUSE.release(places);
    }
  }

  /** Has an overflow of the calling helper's stack spoil a load, or with null no longer. */
  static void tellOfOverflows(@Nullable ApplicationLoader loader, Object call) {
    if (currentThread() instanceof StoppableThread self) {
      self.spoiledByOverflow = loader;
      self.call = call;
    }
  }

  /** Looks for an overflow in what was thrown, since reflection and futures wrap one. */
  static void onThrown(Object thrown) {
    if (currentThread() instanceof StoppableThread self && self.spoiledByOverflow != null) {
      Object cause = thrown;
      for (int i = 0; i < CAUSES_MAX && cause instanceof Throwable it; i++) {
        if (it instanceof StackOverflowError) {
          self.spoiledByOverflow.spoil(self.call);
          self.hasSpoiled = true;
        }
        cause = it.getCause();
      }
    }
  }

  /** Whether its task has spoiled a load. */
  boolean hasSpoiled() {
    return hasSpoiled;
  }

  /** Whether its task has been made to wait for the collector, which is not its own time. */
  boolean isExcused() {
    return isExcused;
  }

  /** Any thread may call it. */
  void giveUp() {
    givenUp = true;
  }

  /** Notes that the caller has ceased to wait. Any thread may call it. */
  void markUnawaited() {
    unawaited = true;
  }

  /** Whether anything more that the task computes would be in vain. */
  boolean isOver() {
    return hasAborted() || unawaited;
  }

  /** Without a place the caller goes on waiting, and so starts no more such tasks. */
  @Override
  void beforeAwaitingReload() {
    long needed = 1 + (allocatedAtReading - allocatedAtStart) / PLACE_BYTES;
    if (places == 0 && needed <= PAUSED_MAX && PLACES_TO_PAUSE.tryAcquire((int) needed)) {
      places = (int) needed;
      onPause.run();
    }
  }

  @Override
  void checkpoint() {
    if (--untilReading <= 0) {
      read(0);
    }
  }

  @Override
  void beforeAllocating(long bytes) {
    if (bytes > ARRAY_BYTES_MAX) {
      allocatedAtReading = METER.getCurrentThreadAllocatedBytes();
      abort("It asks for " + bytes + " bytes, which is over an eighth of the heap.");
    }
    if (bytes >= LARGE_BYTES || --untilReading <= 0) {
      read(bytes);
    }
  }

  private void read(long askedBytes) {
    untilReading = 0;
    long allocated = METER.getCurrentThreadAllocatedBytes();
    long stepBytes = allocated - allocatedAtReading;
    allocatedAtReading = allocated;
    if (givenUp) {
      abort("It has taken longer than " + HelperThread.PATIENCE.toSeconds() + " s.");
    }
    if (keepsGrowing(stepBytes)) {
      abort("It keeps growing a buffer, which has reached " + stepBytes + " bytes.");
    } else if (fillsHeap(allocated, askedBytes)) {
      abort("It is filling the heap.");
    }
    if (givenUp) {
      untilReading = STRIDE_MAX; // Walking the stack is dear.
    } else {
      stride = stepBytes < LITTLE_BYTES ? Math.min(2 * stride, STRIDE_MAX) : STRIDE_MIN;
      untilReading = stepBytes < LARGE_BYTES ? stride : 0;
    }
  }

  /** A builder or a list that doubles would go from half of the heap to all of it in one step. */
  private boolean keepsGrowing(long stepBytes) {
    if (stepBytes < LARGE_BYTES || stepBytes <= largestStepBytes * 5 / 4) {
      return false;
    }
    largestStepBytes = stepBytes;
    return ++growths > GROWTHS_MAX && stepBytes > ARRAY_BYTES_MAX / 2;
  }

  /**
   * The task waits for the collector, which it could otherwise outrun. It is not blamed for a heap
   * that was as full before it began.
   */
  private boolean fillsHeap(long allocated, long askedBytes) {
    if (allocated - allocatedAtCollection <= MODEST_BYTES) {
      return false;
    }
    long usedBytes = usedBytes();
    leastUsedBytes = Math.min(leastUsedBytes, usedBytes);
    if (usedBytes <= USED_BYTES_MAX) {
      return false;
    }
    awaitCollection(System::gc);
    allocatedAtCollection = allocated;
    long keptBytes = keptBytes();
    leastUsedBytes = Math.min(leastUsedBytes, keptBytes);
    return keptBytes > KEPT_BYTES_MAX && keptBytes + askedBytes - leastUsedBytes > MODEST_BYTES;
  }

  /** Call it on this thread. On a host that is short of CPU, a collection takes seconds. */
  void awaitCollection(Runnable collection) {
    isExcused = ++collections <= EXCUSED_COLLECTIONS_MAX;
    collection.run();
    isExcused = false;
  }

  /** The heap as a whole also holds the garbage that was made while the collector ran. */
  static long keptBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().contains("Old"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .findAny()
        .orElseGet(StoppableThread::usedBytes);
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
