package dev.holdfast.bench.wire;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a busy thread look at its sockets between naps, and not wait on them. On loopback it is the
 * node's thread that would pay for waking it, once a message, as it never does for a real browser.
 * What the thread times is overstated by up to a nap.
 */
public final class Dozing implements SelectStrategy {
  private final long napNanos;
  private final int readyWhenBehind;
  private int lastReady;

  /** A thread that finds {@code readyWhenBehind} sockets ready at once skips its next nap. */
  public Dozing(Duration nap, int readyWhenBehind) {
    this.napNanos = nap.toNanos();
    this.readyWhenBehind = readyWhenBehind;
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (!hasTasks && lastReady < readyWhenBehind) LockSupport.parkNanos(napNanos);
    lastReady = selectNow.get();
    if (lastReady > 0 || hasTasks) return lastReady;
    return SELECT;
  }
}
