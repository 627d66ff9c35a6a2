package dev.holdfast.bench.watch;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a busy thread look at its sockets every two milliseconds, and not wait on them. On loopback
 * it is the node's thread that would pay for waking it, once a message, as it never does for a real
 * browser. The watchers' lag is overstated by up to that long.
 */
final class Dozing implements SelectStrategy {
  private static final long NAP_NANOS = 2_000_000;

  /** With this many sockets ready at once, the thread is behind. */
  private static final int BEHIND = 1000;

  private int lastReady;

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (!hasTasks && lastReady < BEHIND) LockSupport.parkNanos(NAP_NANOS);
    lastReady = selectNow.get();
    if (lastReady > 0 || hasTasks) return lastReady;
    return SELECT;
  }
}
