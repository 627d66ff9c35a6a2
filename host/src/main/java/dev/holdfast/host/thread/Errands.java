package dev.holdfast.host.thread;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads for a node's own work in the background. Virtual threads and the common pool will not do:
 * the application shares them, and its loops can keep all of them for ever.
 */
public final class Errands {
  private static final long IDLE_SECONDS = 2;

  private Errands() {}

  /** Runs a task on a new thread. */
  public static Thread start(String name, Runnable task) {
    return Thread.ofPlatform().daemon().name(name).start(task);
  }

  /** Returns a pool that keeps no idle thread. Its user must bound the tasks that wait. */
  public static ExecutorService pool(String name, int threadsMax) {
    var pool =
        new ThreadPoolExecutor(
            threadsMax,
            threadsMax,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
