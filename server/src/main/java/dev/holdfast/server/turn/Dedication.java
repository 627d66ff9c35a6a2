package dev.holdfast.server.turn;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One worker's promise to run one {@linkplain HotTasks hot task} and no other, until that cools.
 */
final class Dedication {
  private static final long REVIEW_NANOS = Duration.ofMillis(500).toNanos();
  private static final int COOL_PARTS_OF_A_CORE = 20;

  private enum State {
    WAITING,
    OFFERED,
    ENDED
  }

  private final Thread thread = Thread.currentThread();
  private final Runnable task;
  private final boolean spins;
  private final Spin spin = new Spin();
  private final AtomicReference<State> state = new AtomicReference<>(State.WAITING);
  private volatile boolean asleep;
  private long reviewedAtNanos = System.nanoTime();
  private long ranFromNanos = reviewedAtNanos;
  private long busyNanos;

  /** Make it on the worker's thread. */
  Dedication(Runnable task, boolean spins) {
    this.task = task;
    this.spins = spins;
  }

  @SuppressWarnings("ReferenceEquality") // It is asked for every task.
  boolean isFor(Runnable candidate) {
    return candidate == task;
  }

  boolean spins() {
    return spins;
  }

  /** Returns whether the worker will run it, once that is {@linkplain #wake awake}. */
  boolean offer(Runnable candidate) {
    return isFor(candidate) && state.compareAndSet(State.WAITING, State.OFFERED);
  }

  void wake() {
    if (asleep && state.get() == State.OFFERED) {
      LockSupport.unpark(thread);
    }
  }

  /**
   * Waits until the task is to run again. Returns false once it has cooled, or the worker must end.
   */
  boolean awaitOffer(BooleanSupplier mustEnd) {
    long since = System.nanoTime();
    busyNanos += since - ranFromNanos;
    for (long now = since; !hasCooled(now) && !mustEnd.getAsBoolean(); now = System.nanoTime()) {
      if (state.get() == State.OFFERED) {
        state.set(State.WAITING);
        ranFromNanos = now;
        spin.onWaitEnded(now - since);
        return true;
      }
      if (spins && spin.goesOnAfter(now - since)) {
        Thread.onSpinWait();
      } else {
        sleep();
      }
    }
    return false;
  }

  /** Takes no more offers. Returns whether one is left, which another worker must run. */
  boolean end() {
    return state.getAndSet(State.ENDED) == State.OFFERED;
  }

  private void sleep() {
    asleep = true;
    if (state.get() == State.WAITING) {
      LockSupport.parkNanos(REVIEW_NANOS);
    }
    asleep = false;
  }

  private boolean hasCooled(long nowNanos) {
    long elapsedNanos = nowNanos - reviewedAtNanos;
    if (elapsedNanos < REVIEW_NANOS) {
      return false;
    }
    boolean cool = busyNanos < elapsedNanos / COOL_PARTS_OF_A_CORE;
    spin.onReviewed((double) busyNanos / elapsedNanos);
    reviewedAtNanos = nowNanos;
    busyNanos = 0;
    return cool;
  }
}
