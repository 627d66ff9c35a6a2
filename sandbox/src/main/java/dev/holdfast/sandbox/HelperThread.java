package dev.holdfast.sandbox;

import dev.holdfast.host.log.Halt;
import dev.holdfast.host.thread.Errands;
import dev.holdfast.host.thread.Precedence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an application's code for a thread that owns sockets, while that thread waits. Java cannot
 * take a thread back from code that blocks or spins. Such code is much later interrupted, and made
 * to throw at a {@linkplain CancellationPoints checkpoint}. If neither ends it, this thread is
 * lost. Each waiting thread has a helper of its own, which inherits its priority and its cores.
 */
public final class HelperThread {
  public static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Logger log = LoggerFactory.getLogger(HelperThread.class);

  /** Waits are counted and not timed, so that a pause of the whole process uses up only one. */
  private static final int WAITS = 20;

  /**
   * For each waiting thread, how many helpers that it gave up may still be running. That takes two
   * minutes, so the oldest is not about to end.
   */
  private static final int ABANDONED_MAX = 64;

  /**
   * Code that is only late is left this long to finish, since stopping it costs a reload. It is
   * well below the time that the bound above takes to reach.
   */
  private static final Duration GRACE = Duration.ofSeconds(30);

  private static final long IDLE_SECONDS = 60;
  private static final ThreadLocal<HelperThread> OWN = ThreadLocal.withInitial(HelperThread::new);
  private static final ThreadLocal<List<HelperThread>> ABANDONED =
      ThreadLocal.withInitial(ArrayList::new);

  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          0, 1, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(1), this::newThread);
  private final String name = Thread.currentThread().getName() + "-helper";
  private volatile @Nullable StoppableThread thread;
  private volatile int kernelId = Precedence.UNKNOWN;

  /** What became of a task. */
  public enum Outcome {
    ENDED,

    /** It has ended, but the authenticator overflowed its stack, so others wait for a reload. */
    SPOILED,

    /** It has ended, after it was made to throw because it would have exhausted the heap. */
    OUT_OF_MEMORY,
    /** It would have exhausted the heap, and will throw once the application has been reloaded. */
    PAUSED,
    /** It is left to run at a low priority. */
    LATE
  }

  private HelperThread() {}

  /** Runs a task, which must guard the application's code itself. */
  public static Outcome run(Runnable task) {
    return run(task, GRACE);
  }

  /**
   * Whether the calling task has been stopped or given up. If so, it must call the application no
   * more.
   */
  public static boolean isStopped() {
    return Thread.currentThread() instanceof StoppableThread thread && thread.isOver();
  }

  /** Whether the calling task will end as {@link Outcome#SPOILED}. */
  public static boolean hasSpoiled() {
    return Thread.currentThread() instanceof StoppableThread thread && thread.hasSpoiled();
  }

  public static Outcome run(Runnable task, Duration grace) {
    List<HelperThread> abandoned = ABANDONED.get();
    abandoned.removeIf(it -> it.executor.isTerminated());
    if (abandoned.size() >= ABANDONED_MAX) {
      // Refusing would shut this thread's clients out for good, on a node that seems well.
      Halt.because(
          ABANDONED_MAX
              + " calls of feeds or the authenticator have not returned, and only a restart frees"
              + " their threads",
          abandoned.getFirst().whereabouts());
    }
    HelperThread helper = own();
    var done = new CountDownLatch(1);
    var reported = new AtomicReference<>(Outcome.LATE);
    Consumer<Outcome> report =
        outcome -> {
          reported.set(outcome);
          done.countDown();
        };
    helper.executor.execute(() -> helper.runAndReport(task, report));
    Outcome outcome = helper.await(done) ? reported.get() : Outcome.LATE;
    switch (outcome) {
      case ENDED, SPOILED -> {}
      case OUT_OF_MEMORY, PAUSED -> helper.retire();
      case LATE -> {
        OWN.remove();
        abandoned.add(helper);
        Errands.start("watchdog", () -> helper.abandon(grace));
      }
    }
    return outcome;
  }

  private static HelperThread own() {
    StoppableThread last = OWN.get().thread;
    if (last != null && last.mustRetire()) {
      OWN.get().retire();
    }
    return OWN.get();
  }

  private void retire() {
    OWN.remove();
    executor.shutdown();
  }

  private void runAndReport(Runnable task, Consumer<Outcome> report) {
    var self = (StoppableThread) Thread.currentThread();
    try {
      self.runMetered(task, () -> report.accept(Outcome.PAUSED));
    } catch (Throwable unexpected) {
      Halt.because("an unexpected exception on the thread " + name, unexpected);
    }
    Outcome unstopped = self.hasSpoiled() ? Outcome.SPOILED : Outcome.ENDED;
    report.accept(self.hasAborted() ? Outcome.OUT_OF_MEMORY : unstopped);
  }

  private boolean await(CountDownLatch done) {
    try {
      int waits = 0;
      while (waits < WAITS) {
        if (done.await(PATIENCE.toNanos() / WAITS, TimeUnit.NANOSECONDS)) {
          return true;
        }
        StoppableThread running = thread;
        if (running == null || !running.isExcused()) {
          waits++;
        }
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
    return false;
  }

  private Thread newThread(Runnable work) {
    var started =
        new StoppableThread(
            () -> {
              kernelId = Precedence.currentThreadId();
              work.run();
            },
            name);
    thread = started;
    return started;
  }

  private Exception whereabouts() {
    var where = new Exception("the thread " + name + " is here");
    where.setStackTrace(Objects.requireNonNull(thread).getStackTrace());
    return where;
  }

  private void abandon(Duration grace) {
    StoppableThread stuck = thread;
    if (stuck != null && stuck.isAlive()) {
      stuck.markUnawaited();
      Precedence.demote(kernelId);
      log.warn(
          "A feed or an authenticator has not returned in time, and is given up", whereabouts());
    }
    executor.shutdown();
    try {
      if (stuck != null && !stuck.join(grace)) {
        stuck.giveUp();
        stuck.retireItsLoad();
        stuck.interrupt();
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
  }
}
