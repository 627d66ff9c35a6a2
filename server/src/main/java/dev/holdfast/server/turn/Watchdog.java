package dev.holdfast.server.turn;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.server.process.Precedence;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which workers are stuck in a task, and demotes and reports those that stay so. It counts
 * inspections and reads no clock, so a pause of the whole process makes no task a runaway.
 */
final class Watchdog {
  private static final Logger log = LoggerFactory.getLogger(Workers.class);

  /** A task that has lasted this many inspections is reported, and yields its core to others. */
  private static final int RUNAWAY_INSPECTIONS = 100;

  private static final int INSPECTIONS_BETWEEN_REPORTS = 500;

  /** A task that has lasted this many has outlasted the deadline of its request. */
  private static final int OVERDUE_INSPECTIONS = 1000;

  /** With this many threads stuck, overdue tasks are interrupted, to make room for others. */
  private static final int STUCK_WHEN_SHORT = Limits.TURNS_AT_ONCE_MAX / 4;

  /** A stuck task that has used this much of a core since it stuck is not just waiting. */
  private static final long SPINNING_CPU_NANOS = 500_000;

  /** Reading a thread's clock is a system call, so older tasks are looked at only this often. */
  private static final int INSPECTIONS_BETWEEN_READINGS = 50;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  // Only the inspecting thread uses these three.
  private boolean shortOfThreads;
  private long inspections;
  private long nextReport;

  Leash leash(Thread worker) {
    return new Leash(worker);
  }

  void beginInspection(int stuck) {
    shortOfThreads = stuck >= STUCK_WHEN_SHORT;
    inspections++;
  }

  /** The watchdog's hold on one worker, which runs its tasks through it. */
  final class Leash {
    private final Thread thread;

    /** Moves at each start and end of a task, so it is odd during one. */
    private final AtomicInteger progress = new AtomicInteger();

    private volatile boolean demoted;
    private volatile int kernelId = Precedence.UNKNOWN;

    // Only the inspecting thread uses the rest.
    private long cpuNanosSeen;
    private boolean spinning;
    private int progressInterrupted;
    private int progressSeen;
    private int inspectionsStuck;

    private Leash(Thread thread) {
      this.thread = thread;
    }

    /** Call it on the worker's thread. */
    void onThreadStart() {
      kernelId = Precedence.currentThreadId();
    }

    void run(Runnable task) {
      progress.incrementAndGet();
      task.run();
      synchronized (this) {
        progress.incrementAndGet();
      }
    }

    boolean isDemoted() {
      return demoted;
    }

    /** Whether its task may only be slow: it waits for nothing but a core or the collector. */
    boolean isComputing() {
      return inspectionsStuck < RUNAWAY_INSPECTIONS && thread.getState() == Thread.State.RUNNABLE;
    }

    /** Whether the worker is in the same task as at the last inspection. Ask once in each. */
    boolean isStuck() {
      int now = progress.get();
      inspectionsStuck = now == progressSeen && (now & 1) == 1 ? inspectionsStuck + 1 : 0;
      progressSeen = now;
      readCpu();
      if (inspectionsStuck == RUNAWAY_INSPECTIONS) {
        demoted = true;
        boolean report = inspections >= nextReport;
        if (report) {
          nextReport = inspections + INSPECTIONS_BETWEEN_REPORTS;
        }
        Thread.startVirtualThread(() -> demote(report));
      }
      if (shortOfThreads && inspectionsStuck >= OVERDUE_INSPECTIONS && progressInterrupted != now) {
        progressInterrupted = now;
        // Not on the loop, because an interrupt may close a socket of the handler's.
        Thread.startVirtualThread(() -> interrupt(now));
      }
      return inspectionsStuck > 0;
    }

    /** Whether the worker was stuck at the last {@link #isStuck}, and using a core. */
    boolean isSpinning() {
      return spinning;
    }

    private void readCpu() {
      if (inspectionsStuck == 0) {
        spinning = false;
      } else if (inspectionsStuck == 1) {
        cpuNanosSeen = THREADS.getThreadCpuTime(thread.threadId());
      } else if (Integer.bitCount(inspectionsStuck) == 1
          || inspectionsStuck % INSPECTIONS_BETWEEN_READINGS == 0) {
        spinning =
            thread.getState() == Thread.State.RUNNABLE
                && THREADS.getThreadCpuTime(thread.threadId()) - cpuNanosSeen >= SPINNING_CPU_NANOS;
      }
    }

    /** The lock keeps the interrupt from reaching the worker's next task. */
    private synchronized void interrupt(int task) {
      if (progress.get() == task) {
        thread.interrupt();
      }
    }

    private void demote(boolean report) {
      Precedence.demote(kernelId);
      if (!report) {
        return;
      }
      var where = new Exception("the thread " + thread.getName() + " is here");
      where.setStackTrace(thread.getStackTrace());
      log.warn("A turn has run for over a second, and its object is waiting for it", where);
    }
  }
}
