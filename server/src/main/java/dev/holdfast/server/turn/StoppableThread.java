package dev.holdfast.server.turn;

import dev.holdfast.server.process.HeapReserve;
import dev.holdfast.server.turn.FragileMethods.Throw;
import java.lang.management.ManagementFactory;

/**
 * The thread of a {@link HelperThread}. Its task throws at its next {@linkplain Checkpoints
 * checkpoint} once it has been given up, or if it is about to exhaust the heap. {@linkplain
 * FragileMethods Some code} is not stopped. Where the heap has no room for it, it gets an {@code
 * OutOfMemoryError}, as it would in any JVM. Under a lock it is left to go on, even if that costs
 * the node a restart: a throw would hand its state to the next caller half changed.
 */
final class StoppableThread extends CheckedThread {
  private static final long ARRAY_BYTES_MAX = HEAP_BYTES / 8;

  /** A task that has allocated less than this is not what makes the heap short. */
  private static final long MODEST_BYTES = HEAP_BYTES / 64;

  /**
   * Just above the sum of the shares in {@link dev.holdfast.server.process.HeapBudget}, and the
   * reserve.
   */
  private static final long KEPT_BYTES_MAX = HEAP_BYTES / 32 * 22 + HeapReserve.BYTES;

  /** Most of a heap's use may be garbage, so above this a collection has to tell. */
  private static final long USED_BYTES_MAX = HEAP_BYTES / 32 * 25;

  /** The collector and the node's own work need the rest. */
  private static final long FULL_BYTES = HEAP_BYTES / 8 * 7;

  /** After this many ever larger allocations, a task is taken to be doubling a buffer. */
  private static final int GROWTHS_MAX = 4;

  private volatile boolean givenUp;
  private boolean outOfMemory;
  private int untilReading;
  private int stride;
  private long allocatedAtReading;
  private long allocatedAtCollection;
  private long leastUsedBytes;
  private long largestStepBytes;
  private int growths;

  StoppableThread(Runnable work, String name) {
    super(work, name);
  }

  /** Runs a task on this thread, and returns whether it was stopped to save the heap. */
  boolean runMetered(Runnable task) {
    outOfMemory = false;
    stride = STRIDE_MIN;
    untilReading = STRIDE_MIN;
    leastUsedBytes = HEAP_BYTES;
    largestStepBytes = 0;
    growths = 0;
    allocatedAtReading = METER.getCurrentThreadAllocatedBytes();
    allocatedAtCollection = allocatedAtReading;
    task.run();
    return outOfMemory;
  }

  /** Any thread may call it. */
  void giveUp() {
    givenUp = true;
  }

  /** Whether a checkpoint has thrown, even if the task has caught that. */
  boolean hasThrown() {
    return hasAborted() || outOfMemory;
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
      saveHeap(bytes, "It asks for " + bytes + " bytes, which is over an eighth of the heap.");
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
    if (givenUp && !isSpared(Throw.STOP)) {
      throw abort("It has taken longer than " + HelperThread.PATIENCE.toSeconds() + " s.");
    }
    if (keepsGrowing(stepBytes)) {
      // The step may be garbage, or the last. That guess is no ground for an error that is
      // swallowed.
      saveHeap(askedBytes, "It keeps growing a buffer, which has reached " + stepBytes + " bytes.");
    } else if (fillsHeap(allocated, askedBytes)) {
      saveHeap(askedBytes, "It is filling the heap.");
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
    System.gc();
    allocatedAtCollection = allocated;
    long keptBytes = keptBytes();
    leastUsedBytes = Math.min(leastUsedBytes, keptBytes);
    return keptBytes > KEPT_BYTES_MAX && keptBytes + askedBytes - leastUsedBytes > MODEST_BYTES;
  }

  /** The heap as a whole also holds the garbage that was made while the collector ran. */
  private static long keptBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().contains("Old"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .findAny()
        .orElseGet(StoppableThread::usedBytes);
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /**
   * Code that is spared a stop may swallow the error and go on with old data, so it gets none while
   * there is room for what it needs next.
   */
  private void saveHeap(long neededBytes, String why) {
    if (!isSpared(Throw.STOP)) {
      outOfMemory = true;
      throw abort(why);
    }
    if (!isSpared(Throw.ERROR) && lacksRoomFor(neededBytes)) {
      outOfMemory = true;
      throw new OutOfMemoryError(why);
    }
  }

  private static boolean lacksRoomFor(long bytes) {
    long keptBytesMax = FULL_BYTES - bytes;
    if (keptBytesMax < 0) {
      return true;
    }
    if (usedBytes() <= keptBytesMax) {
      return false;
    }
    System.gc();
    return keptBytes() > keptBytesMax;
  }
}
