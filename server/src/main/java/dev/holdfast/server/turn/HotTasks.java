package dev.holdfast.server.turn;

import dev.holdfast.server.loop.Knobs;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that come again and again, and take a tenth of a core. Each gets a {@link
 * Dedication}, because an object that changes threads between batches finds none of its state in
 * the cache. Any thread may use it.
 */
final class HotTasks {
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long HOT_NANOS = WINDOW_NANOS / 10;

  /** A few slow turns gain nothing from a warm cache. */
  private static final int HOT_RUNS = 8;

  /** Most runs of cold objects are shorter, and so cost no bookkeeping. */
  private static final long NOTED_NANOS_MIN = 40_000;

  /** A thread may keep one core in so many from sleeping. */
  private static final int CORES_PER_SPINNER = 8;

  private static final int SPINNERS_MAX =
      Runtime.getRuntime().availableProcessors() / CORES_PER_SPINNER;

  private final int dedicationsMax;
  private final List<Dedication> dedications = new CopyOnWriteArrayList<>();
  private Map<Runnable, Use> uses = new IdentityHashMap<>();
  private long windowBeganAtNanos = System.nanoTime();

  private static final class Use {
    long nanos;
    int runs;
  }

  HotTasks(int dedicationsMax) {
    this.dedicationsMax = dedicationsMax;
  }

  int count() {
    return dedications.size();
  }

  /** Gives a task to its own thread, and returns false if it has none. */
  boolean offer(Runnable task) {
    for (Dedication dedication : dedications) {
      if (dedication.offer(task)) {
        return true;
      }
    }
    return false;
  }

  /** Wakes the threads whose tasks have been offered. */
  void wake() {
    dedications.forEach(Dedication::wake);
  }

  /** Notes a run on a shared worker. Returns a dedication if that is to keep to the task. */
  @Nullable Dedication onRun(Runnable task, long nanos) {
    return Knobs.hot == 0 || nanos < NOTED_NANOS_MIN || count() >= dedicationsMax ? null : note(task, nanos);
  }

  void remove(Dedication ended) {
    dedications.remove(ended);
  }

  /** Forgets the tasks of a window that is over, which would keep their objects in memory. */
  synchronized void expire() {
    long now = System.nanoTime();
    if (now - windowBeganAtNanos >= WINDOW_NANOS) {
      windowBeganAtNanos = now;
      uses = new IdentityHashMap<>();
    }
  }

  private synchronized @Nullable Dedication note(Runnable task, long nanos) {
    Use use = uses.computeIfAbsent(task, _ -> new Use());
    use.nanos += nanos;
    if (++use.runs < HOT_RUNS
        || use.nanos < HOT_NANOS
        || count() >= dedicationsMax
        || dedications.stream().anyMatch(it -> it.isFor(task))) {
      return null;
    }
    boolean spins = dedications.stream().filter(Dedication::spins).count() < SPINNERS_MAX;
    var dedication = new Dedication(task, spins);
    dedications.add(dedication);
    return dedication;
  }
}
