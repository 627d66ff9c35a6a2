package dev.holdfast.server.turn;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.server.loop.Pacing;
import dev.holdfast.server.process.Halt;
import dev.holdfast.server.process.Migration;
import dev.holdfast.server.process.Precedence;
import java.time.Duration;
import java.util.Deque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Threads for turns, so that a handler that is slow, blocks or never ends holds up only its own
 * object.
 *
 * <p>A few threads do the work. One that is still in the same task at the next {@link #inspect} is
 * <em>stuck</em>, and two more may run in its place, so a crowd of stuck handlers is outgrown in a
 * number of inspections that is logarithmic in its size. They are platform threads because only the
 * kernel can take a core away from an endless loop. For its first second, a stuck thread that is
 * computing is replaced only as far as the heap allows: turns that wait for the collector look
 * stuck too, and more of them would exhaust the heap.
 *
 * <p>At a brisk {@linkplain Pacing pace}, nobody is woken for a task. One worker gets up once a
 * beat, runs all that has gathered, and hands the results to the loop together. Others join it only
 * for tasks that are overdue. This is what sets the size of a busy node's appends and syncs.
 *
 * <p>The queue has no bound of its own: the runtime gives it at most one task for each object.
 */
final class WorkerPool {
  /** The runtime bounds the turns. The threads beyond those are for its reads of the store. */
  private static final int THREADS_MAX = Limits.TURNS_AT_ONCE_MAX + 128;

  private static final long IDLE_NANOS_MAX = Duration.ofSeconds(60).toNanos();
  private static final AtomicInteger STARTED = new AtomicInteger();

  private final int parallelism;
  private final int replaceableMax;
  private final ClassLoader application;
  private final Pacing pace;
  private final long overdueNanos;
  private final Handback handback;
  private final Watchdog watchdog;
  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private final Set<Worker> all = ConcurrentHashMap.newKeySet();

  /** A stack, so that the warmest thread goes first and the rest can expire. */
  private final Deque<Worker> idle = new ConcurrentLinkedDeque<>();

  private final AtomicInteger awake = new AtomicInteger();

  /**
   * Set from waking a worker until it looks at the queue. It wakes the next if need be, so a burst
   * of tasks costs the loop one system call.
   */
  private final AtomicBoolean waking = new AtomicBoolean();

  /** Set while a worker naps. It counts as awake. */
  private final AtomicBoolean napping = new AtomicBoolean();

  private volatile int stuck;
  private volatile int spinning;
  private volatile int replaced;
  private volatile boolean closed;

  private record Task(Runnable work, long queuedAtNanos) {}

  /**
   * What all of a node's pools share.
   *
   * @param application the threads' context class loader
   */
  record Common(ClassLoader application, Watchdog watchdog, Handback handback) {}

  /**
   * @param parallelism how many threads run at once while none is stuck
   * @param computingMax how many the heap has room for, beside those that block or have run away
   */
  WorkerPool(int parallelism, int computingMax, Pacing pace, Common common) {
    this.parallelism = parallelism;
    replaceableMax = Math.max(0, computingMax - parallelism) / 2;
    this.pace = pace;
    overdueNanos = pace.beatNanos() * 3 / 2;
    application = common.application();
    watchdog = common.watchdog();
    handback = common.handback();
  }

  /** Whether the calling thread belongs to any pool. */
  static boolean isWorkerThread() {
    return Thread.currentThread() instanceof WorkerThread;
  }

  boolean ownsCurrentThread() {
    return Thread.currentThread() instanceof WorkerThread worker && equals(worker.pool());
  }

  /** The task starts after the next {@link #wakeOne}, or when a worker is done with its last. */
  void execute(Runnable task) {
    tasks.add(new Task(task, System.nanoTime()));
  }

  /** Looks for stuck threads, once in each of the watchdog's inspections. */
  void inspect() {
    if (isIdle()) {
      return;
    }
    int found = 0;
    int computing = 0;
    int onCores = 0;
    for (Worker worker : all) {
      if (worker.leash.isStuck()) {
        found++;
        computing += worker.leash.isComputing() ? 1 : 0;
        onCores += worker.leash.isSpinning() ? 1 : 0;
      }
    }
    stuck = found;
    spinning = onCores;
    replaced = found - Math.max(0, computing - replaceableMax);
    wakeOne();
  }

  boolean isIdle() {
    return awake.get() == 0 && stuck == 0 && tasks.isEmpty();
  }

  int threads() {
    return all.size();
  }

  int stuck() {
    return stuck;
  }

  /** How many of the stuck threads were using a core. */
  int spinning() {
    return spinning;
  }

  void close() {
    closed = true;
    all.forEach(worker -> LockSupport.unpark(worker.thread));
  }

  private int allowance() {
    return Math.min(parallelism + 2 * replaced, THREADS_MAX);
  }

  private boolean needsAnother() {
    Task oldest = tasks.peek();
    int working = awake.get();
    if (oldest == null || working >= allowance()) {
      return false;
    }
    return working <= stuck
        || !pace.isBrisk()
        || System.nanoTime() - oldest.queuedAtNanos > overdueNanos;
  }

  private synchronized void began() {
    pace.began(System.nanoTime());
  }

  private synchronized void wentOn() {
    pace.wentOn();
  }

  /** Sets the queued tasks going, unless a worker is about to find them. */
  void wakeOne() {
    if (closed || !needsAnother() || waking.get() || !waking.compareAndSet(false, true)) {
      return;
    }
    if (awake.getAndIncrement() <= stuck) {
      began();
    }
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

  private final class WorkerThread extends Thread {
    WorkerThread(Runnable work, String name) {
      super(work, name);
      setDaemon(true);
    }

    WorkerPool pool() {
      return WorkerPool.this;
    }
  }

  private final class Worker {
    private final Thread thread = new WorkerThread(this::run, "turn-" + STARTED.incrementAndGet());

    private final Watchdog.Leash leash = watchdog.leash(thread);
    private volatile boolean called;

    /** How often it has found nothing to do. */
    private long waits;

    private final Migration migration = new Migration(() -> waits);

    private void run() {
      try {
        thread.setContextClassLoader(application);
        leash.onThreadStart();
        Precedence.carryRequests();
        do {
          waking.set(false);
          do {
            runTasks();
            handback.send();
            waits++;
          } while (nap());
        } while (rest());
        all.remove(this);
      } catch (Throwable unexpected) {
        Halt.because("an unexpected exception on the thread " + thread.getName(), unexpected);
      }
    }

    private void runTasks() {
      for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
        wakeOne();
        leash.run(task.work);
        // A handler's interrupt must not reach the next handler, or turn parking into spinning.
        Thread.interrupted();
        if (isUnwanted()) {
          return;
        }
        if (!tasks.isEmpty()) {
          wentOn();
        }
        handback.sendIfOlderThan(pace.isBrisk() ? pace.beatNanos() : 0);
        migration.moveIfBehind(System.nanoTime());
      }
    }

    private boolean isUnwanted() {
      return closed || leash.isDemoted() || awake.get() > allowance();
    }

    /** Waits for the next beat, if that is this worker's part. Returns whether it brought work. */
    private boolean nap() {
      if (!pace.isBrisk() || isUnwanted() || !napping.compareAndSet(false, true)) {
        return false;
      }
      LockSupport.parkNanos(pace.beatNanos() - Math.floorMod(System.nanoTime(), pace.beatNanos()));
      napping.set(false);
      if (tasks.isEmpty()) {
        return false;
      }
      began();
      return true;
    }

    /** Sleeps until called. Returns false if the thread should end instead. */
    private boolean rest() {
      // An unprivileged process cannot raise a thread's priority again.
      boolean retiring = leash.isDemoted();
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
