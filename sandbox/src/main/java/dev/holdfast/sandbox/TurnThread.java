package dev.holdfast.sandbox;

import dev.holdfast.host.thread.Errands;
import dev.holdfast.runtime.guard.Guard;
import dev.holdfast.runtime.port.TurnTask;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a worker. At a {@linkplain CancellationPoints checkpoint} its turn throws if it has
 * been stopped, and pauses once if it is {@linkplain TurnTask#onGreedy greedy}.
 */
public final class TurnThread extends CheckedThread {
  public static final long GREEDY_BYTES = HEAP_BYTES / 16;

  /** Ordinary turns make kilobytes of garbage, which is still nothing beside a greedy one's. */
  private static final long CALM_BYTES = Math.max(LITTLE_BYTES, GREEDY_BYTES / 1024);

  /** The {@link SideLoad} that its turn has entered, if any. Only this thread uses it. */
  Reloader.@Nullable Load sideLoad;

  private volatile boolean stopped;
  private volatile boolean isDismissed;

  /** The task, until it has been found greedy. */
  private @Nullable TurnTask metered;

  private int untilReading;
  private int stride;
  private long allocatedAtStart;
  private long allocatedAtReading;

  public TurnThread(Runnable work, String name) {
    super(work, name);
  }

  /** Call it on this thread, before each task. */
  public void begin(@Nullable TurnTask task) {
    if (stopped) {
      stopped = false;
    }
    metered = task;
    stride = STRIDE_MIN;
    untilReading = STRIDE_MIN;
    allocatedAtStart = METER.getCurrentThreadAllocatedBytes();
    allocatedAtReading = allocatedAtStart;
  }

  /** Call it on this thread after each task, or an idle thread would keep an object alive. */
  public void end() {
    metered = null;
  }

  /** Has the present task throw, whether it waits or loops. The caller waits for a reload. */
  public void stopTask() {
    stopped = true;
    // Only a hint, for a loop that waits each time round and would take long to count down.
    untilReading = 0;
    retireItsLoad();
    // A class whose initializer was interrupted could fail every other object from then on.
    if (Arrays.stream(getStackTrace()).noneMatch(it -> it.getMethodName().equals(INITIALIZER))) {
      interrupt();
    }
  }

  /** Stops the present task, and keeps it from trying again. It does not wait. */
  public void dismiss() {
    isDismissed = true;
    Errands.start("watchdog", this::stopTask);
  }

  public boolean isDismissed() {
    return isDismissed;
  }

  /** Call it on this thread, before it enters a load. */
  void requireWanted() {
    if (isDismissed) {
      throw new Dismissed();
    }
  }

  @Override
  void checkpoint() {
    if (--untilReading <= 0) {
      check(0);
    }
  }

  @Override
  void beforeAllocating(long bytes) {
    if (bytes >= LARGE_BYTES || --untilReading <= 0) {
      check(bytes);
    }
  }

  private void check(long comingBytes) {
    untilReading = 0;
    if (stopped) {
      abort("Its turn has been given up.");
    }
    long allocated = METER.getCurrentThreadAllocatedBytes();
    long stepBytes = allocated - allocatedAtReading;
    allocatedAtReading = allocated;
    TurnTask task = metered;
    if (task != null && allocated + comingBytes - allocatedAtStart > GREEDY_BYTES) {
      metered = null;
      pauseFor(task);
    }
    boolean calm = metered == null || stepBytes < CALM_BYTES;
    stride = calm ? Math.min(2 * stride, STRIDE_MAX) : STRIDE_MIN;
    untilReading = stride;
  }

  private void pauseFor(TurnTask task) {
    var proceed = new CompletableFuture<Boolean>();
    task.onGreedy(() -> proceed.complete(true));
    proceed.completeOnTimeout(false, TurnTask.GREEDY_WAIT_NANOS_MAX, TimeUnit.NANOSECONDS).join();
  }

  private static final class Dismissed extends Guard.RuntimeError {
    Dismissed() {
      super("this thread has been dismissed", null);
    }
  }
}
