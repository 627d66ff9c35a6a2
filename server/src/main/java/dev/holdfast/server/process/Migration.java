package dev.holdfast.server.process;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Moves a thread to another core when it has fallen behind, in case the core is the reason.
 *
 * <p>A core may be slowed by interrupts, by a neighbour, or by a host that runs another guest on
 * the same physical core, which no counter shows. Linux chooses a core when a thread wakes, so one
 * that is too slow ever to run out of work stays where it is. The rule therefore asks for no cause:
 * a thread that has not waited for 20 ms moves. If it simply has too much to do, moving only costs
 * it its caches, so each further move comes twice as late.
 *
 * <p>An instance belongs to one thread.
 */
public final class Migration {
  private static final long DELAY_NANOS_MIN = Duration.ofMillis(20).toNanos();
  private static final long DELAY_NANOS_MAX = Duration.ofMillis(640).toNanos();

  private final LongSupplier waits;
  private final Runnable move;
  private long waitsSeen = -1;
  private long checkedAtNanos;
  private long delayNanos = DELAY_NANOS_MIN;

  /**
   * @param waits how often the thread has run out of work so far, or -1 if that is not known
   */
  public Migration(LongSupplier waits) {
    this(waits, Affinity::leaveCore, System.nanoTime());
  }

  Migration(LongSupplier waits, Runnable move, long nowNanos) {
    this.waits = waits;
    this.move = move;
    checkedAtNanos = nowNanos;
  }

  /** Call it between two pieces of work. Most calls do nothing but compare the time. */
  public void moveIfBehind(long nowNanos) {
    if (nowNanos - checkedAtNanos < delayNanos) {
      return;
    }
    checkedAtNanos = nowNanos;
    long waitsNow = waits.getAsLong();
    if (waitsNow >= 0 && waitsNow == waitsSeen) {
      move.run();
      delayNanos = Math.min(2 * delayNanos, DELAY_NANOS_MAX);
      waitsSeen = waits.getAsLong();
    } else {
      delayNanos = DELAY_NANOS_MIN;
      waitsSeen = waitsNow;
    }
  }
}
