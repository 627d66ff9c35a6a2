package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;

/** Puts a task off until a thread for calls has looked at all its sockets. For that thread only. */
final class Looks {
  /** One pass hears of no more sockets than this from the JDK, and of 4,096 from Netty's epoll. */
  private static final int SOCKETS_PER_PASS = 1024;

  private final EventLoop thread;
  private int sockets;
  private boolean isPassAwaited;
  private boolean hasHurried;

  Looks(EventLoop thread) {
    this.thread = thread;
  }

  void addSockets(int change) {
    sockets += change;
  }

  /** Runs a task after one pass, before which the thread does not linger if it just has. */
  void afterQuickPass(Runnable task) {
    isPassAwaited = true;
    afterPasses(1, task);
  }

  /** Before each pass: returns whether it must begin at once. Never two in a row do. */
  boolean hurries() {
    hasHurried = isPassAwaited && !hasHurried;
    isPassAwaited = false;
    return hasHurried;
  }

  void afterNext(Runnable task) {
    afterPasses(1 + sockets / SOCKETS_PER_PASS, task);
  }

  /**
   * What a task schedules runs only after the next pass, and after the tasks that it has posted.
   */
  private void afterPasses(int passes, Runnable task) {
    if (!thread.isShuttingDown()) {
      thread.schedule(passes == 1 ? task : () -> afterPasses(passes - 1, task), 0, NANOSECONDS);
    }
  }
}
