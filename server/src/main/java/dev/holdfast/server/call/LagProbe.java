package dev.holdfast.server.call;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;

/**
 * Finds out how far behind a thread for calls is, by going the way that an answer would: past that
 * thread's sockets, through its tasks, and to the loop. For the loop only.
 */
final class LagProbe {
  private final EventLoop thread;
  private final Looks looks;
  private final Pool pool;
  private final Executor loop;
  private long heardThroughNanos = System.nanoTime();
  private long transitNanos = Transit.NANOS_MIN;
  private boolean underWay;

  LagProbe(EventLoop thread, Looks looks, Pool pool, Executor loop) {
    this.pool = pool;
    this.looks = looks;
    this.thread = thread;
    this.loop = loop;
  }

  /** The thread has no call, so it can have nothing to report. */
  void onIdle() {
    heardThroughNanos = System.nanoTime();
  }

  /** Returns for how long an answer may have gone unreported, and sets out to learn more. */
  long lagNanos() {
    long nowNanos = System.nanoTime();
    if (!underWay && !thread.isShuttingDown()) {
      underWay = true;
      Runnable report =
          () -> {
            long transit = pool.transitNanos();
            loop.execute(() -> onReturn(nowNanos, transit));
          };
      thread.execute(() -> looks.afterNext(report));
    }
    return nowNanos - heardThroughNanos;
  }

  /** Returns for how long an answer may have been on its way when the sockets were last read. */
  long transitNanos() {
    return transitNanos;
  }

  private void onReturn(long sentAtNanos, long newTransitNanos) {
    transitNanos = newTransitNanos;
    underWay = false;
    if (sentAtNanos - heardThroughNanos > 0) {
      heardThroughNanos = sentAtNanos;
    }
  }
}
