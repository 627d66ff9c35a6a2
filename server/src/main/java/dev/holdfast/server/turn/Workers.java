package dev.holdfast.server.turn;

import dev.holdfast.server.loop.Halt;
import dev.holdfast.server.loop.Niceness;
import java.time.Duration;
import java.util.Deque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs turns, so that a handler that is slow, blocks or never ends holds up only its own object.
 *
 * <p>A few threads do the work. One that is still in the same task at the next {@link #inspect} is
 * <em>stuck</em>, and two more may run in its place, so a crowd of stuck handlers is outgrown in a
 * number of inspections that is logarithmic in its size. They are platform threads because only the
 * kernel can take a core away from an endless loop.
 *
 * <p>The queue has no bound of its own: the runtime gives it at most one task for each object.
 */
public final class Workers implements Executor, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Workers.class);
  private static final int THREADS_MAX = 2048;
  private static final long IDLE_NANOS_MAX = Duration.ofSeconds(60).toNanos();

  /** A task that has lasted this many inspections is reported, and yields its core to others. */
  private static final int RUNAWAY_INSPECTIONS = 100;

  private static final int INSPECTIONS_BETWEEN_REPORTS = 500;

  private final int parallelism;
  private final ClassLoader application;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Set<Worker> all = ConcurrentHashMap.newKeySet();

  /** A stack, so that the warmest thread goes first and the rest can expire. */
  private final Deque<Worker> idle = new ConcurrentLinkedDeque<>();

  private final AtomicInteger awake = new AtomicInteger();
  private final AtomicInteger started = new AtomicInteger();

  /**
   * Set from waking a worker until it looks at the queue. It wakes the next if need be, so a burst
   * of tasks costs the loop one system call.
   */
  private final AtomicBoolean waking = new AtomicBoolean();

  private volatile int stuck;
  private volatile boolean closed;

  // Only the inspecting thread uses these two.
  private long inspections;
  private long nextReport;

  /**
   * @param parallelism how many threads run at once while none is stuck
   * @param application the threads' context class loader
   */
  public Workers(int parallelism, ClassLoader application) {
    this.parallelism = parallelism;
    this.application = application;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wakeOne();
  }

  /** Looks for stuck threads. Call it every 10 ms or so, always from the same thread. */
  public void inspect() {
    inspections++;
    if (isIdle()) {
      return;
    }
    int found = 0;
    for (Worker worker : all) {
      found += worker.isStuck() ? 1 : 0;
    }
    stuck = found;
    wakeOne();
  }

  /** Whether there is nothing to {@link #inspect}. */
  public boolean isIdle() {
    return awake.get() == 0 && stuck == 0;
  }

  public int threads() {
    return all.size();
  }

  /** How many threads were stuck at the last inspection. */
  public int stuck() {
    return stuck;
  }

  /** Starts no more tasks. It does not wait for those that are running, as they may never end. */
  @Override
  public void close() {
    closed = true;
    all.forEach(worker -> LockSupport.unpark(worker.thread));
  }

  /** Waits, once closed, for the last tasks. Returns whether they all ended in time. */
  public boolean awaitEnd(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!all.isEmpty() && System.nanoTime() - deadline < 0) {
      Thread.sleep(1);
    }
    return all.isEmpty();
  }

  private int allowance() {
    return Math.min(parallelism + 2 * stuck, THREADS_MAX);
  }

  private void wakeOne() {
    if (closed
        || tasks.isEmpty()
        || awake.get() >= allowance()
        || waking.get()
        || !waking.compareAndSet(false, true)) {
      return;
    }
    awake.incrementAndGet();
    Worker sleeper = idle.pollFirst();
    if (sleeper != null) {
      sleeper.called = true;
      LockSupport.unpark(sleeper.thread);
    } else {
      var worker = new Worker();
      all.add(worker);
      worker.thread.start();
    }
  }

  private final class Worker {
    private final Thread thread =
        Thread.ofPlatform().daemon().name("turn-" + started.incrementAndGet()).unstarted(this::run);

    /** Moves at each start and end of a task, so it is odd during one. */
    private final AtomicInteger progress = new AtomicInteger();

    private volatile boolean called;
    private volatile boolean demoted;
    private volatile int kernelId;

    // Only the inspecting thread uses these two.
    private int progressSeen;
    private int inspectionsStuck;

    boolean isStuck() {
      int now = progress.get();
      inspectionsStuck = now == progressSeen && (now & 1) == 1 ? inspectionsStuck + 1 : 0;
      progressSeen = now;
      if (inspectionsStuck == RUNAWAY_INSPECTIONS) {
        demoted = true;
        boolean report = inspections >= nextReport;
        if (report) {
          nextReport = inspections + INSPECTIONS_BETWEEN_REPORTS;
        }
        Thread.startVirtualThread(() -> demote(report));
      }
      return inspectionsStuck > 0;
    }

    private void demote(boolean report) {
      Niceness.demote(kernelId);
      if (!report) {
        return;
      }
      var where = new Exception("the thread " + thread.getName() + " is here");
      where.setStackTrace(thread.getStackTrace());
      log.warn("A turn has run for over a second, and its object is waiting for it", where);
    }

    private void run() {
      try {
        thread.setContextClassLoader(application);
        kernelId = Niceness.currentThreadId();
        do {
          waking.set(false);
          runTasks();
        } while (rest());
        all.remove(this);
      } catch (Throwable unexpected) {
        Halt.because("an unexpected exception on the thread " + thread.getName(), unexpected);
      }
    }

    private void runTasks() {
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        wakeOne();
        progress.incrementAndGet();
        task.run();
        progress.incrementAndGet();
        // A handler's interrupt must not reach the next handler, or turn parking into spinning.
        Thread.interrupted();
        if (closed || demoted || awake.get() > allowance()) {
          return;
        }
      }
    }

    /** Sleeps until called. Returns false if the thread should end instead. */
    private boolean rest() {
      // An unprivileged process cannot raise a thread's priority again.
      boolean retiring = demoted;
      called = false;
      if (!retiring) {
        idle.addFirst(this);
      }
      awake.decrementAndGet();
      // A task may have come after the last look, while this thread still counted as awake.
      wakeOne();
      long since = System.nanoTime();
      while (!retiring && !closed && !called) {
        LockSupport.parkNanos(IDLE_NANOS_MAX);
        Thread.interrupted();
        retiring = System.nanoTime() - since >= IDLE_NANOS_MAX && idle.remove(this);
      }
      return !retiring && !closed;
    }
  }
}
