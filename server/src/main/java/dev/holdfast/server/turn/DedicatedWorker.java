package dev.holdfast.server.turn;

import dev.holdfast.runtime.port.ObjectTask;
import dev.holdfast.server.loop.Pacing;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A thread that serves one hot object, until that cools or a much hotter one wants it. It is a pool
 * of one, so a stuck turn is found and replaced like any other. Whoever chooses or changes its
 * object holds the lock of {@link Workers}.
 */
final class DedicatedWorker implements Pacing {
  /** By then a turn that is stuck has been declared a runaway, and its thread is replaceable. */
  private static final long LEASE_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * No client that waits for each answer is this quick, so a lone request never waits for a beat.
   */
  private static final long BRISK_TURNS_PER_SECOND = 10_000;

  private final long beatNanos;
  private final WorkerPool pool;
  private final AtomicInteger unfinished = new AtomicInteger();

  /** Weak, so that an object which has left memory is not kept here. */
  private WeakReference<ObjectTask> object = new WeakReference<>(null);

  private volatile long turnsPerSecond;
  private long usedAtNanos;

  DedicatedWorker(long beatNanos, WorkerPool.Common common) {
    this.beatNanos = beatNanos;
    pool = new WorkerPool(1, 1, this, common);
  }

  @Override
  public long beatNanos() {
    return beatNanos;
  }

  @Override
  public boolean isBrisk() {
    return turnsPerSecond >= BRISK_TURNS_PER_SECOND;
  }

  WorkerPool pool() {
    return pool;
  }

  boolean serves(ObjectTask task) {
    return object.refersTo(task);
  }

  /** How hot its object is, or 0 if it is free. */
  long turnsPerSecond(long nowNanos) {
    return nowNanos - usedAtNanos < LEASE_NANOS ? turnsPerSecond : 0;
  }

  /** The margin keeps two like objects from taking the thread from each other. */
  boolean yieldsTo(ObjectTask task, long nowNanos) {
    long own = turnsPerSecond(nowNanos);
    return own == 0 || (task.turnsPerSecond() > 2 * own && unfinished.get() == 0);
  }

  void execute(ObjectTask task, long nowNanos) {
    if (!serves(task)) {
      object = new WeakReference<>(task);
    }
    turnsPerSecond = task.turnsPerSecond();
    usedAtNanos = nowNanos;
    unfinished.incrementAndGet();
    pool.execute(() -> {
      task.run();
      unfinished.decrementAndGet();
    });
  }
}
