package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Notices when a thread for calls stands still. A socket can fill meanwhile, so silence does not
 * then show that the service gave no answer. For that thread only.
 */
final class Stalls {
  static final Duration LIMIT = Duration.ofMillis(300);

  /** A stall is known only to within a beat, so one that is this much shorter may count too. */
  private static final long BEAT_NANOS = Duration.ofMillis(20).toNanos();

  private final EventLoop thread;
  private final long limitNanos;
  private final BooleanSupplier hasCalls;
  private final Runnable onStall;
  private boolean beating;
  private long beatAtNanos;
  private long count;

  Stalls(EventLoop thread, Duration limit, BooleanSupplier hasCalls, Runnable onStall) {
    this.thread = thread;
    this.limitNanos = limit.toNanos();
    this.hasCalls = hasCalls;
    this.onStall = onStall;
  }

  /** Returns how many stalls there have been, and watches for more until there are no calls. */
  long count() {
    long nowNanos = thread.ticker().nanoTime();
    if (!beating) {
      beating = true;
      scheduleBeat();
    } else if (nowNanos - beatAtNanos >= limitNanos) {
      count++;
      onStall.run();
    }
    beatAtNanos = nowNanos;
    return count;
  }

  private void beat() {
    count();
    beating = hasCalls.getAsBoolean();
    if (beating) {
      scheduleBeat();
    }
  }

  private void scheduleBeat() {
    if (!thread.isShuttingDown()) {
      thread.schedule(this::beat, BEAT_NANOS, NANOSECONDS);
    }
  }
}
