package dev.holdfast.server.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Adds up the time for which a thread for calls has stood still. For that thread only. */
final class Stalls {
  private static final long BEAT_NANOS = Duration.ofMillis(20).toNanos();

  /** So much of a gap between beats does not count, so even a starved thread is seen to run. */
  private static final long USUAL_GAP_NANOS = Duration.ofMillis(50).toNanos();

  private final EventLoop thread;
  private final BooleanSupplier hasCalls;
  private boolean beating;
  private long beatAtNanos;
  private long totalNanos;

  Stalls(EventLoop thread, BooleanSupplier hasCalls) {
    this.thread = thread;
    this.hasCalls = hasCalls;
  }

  /** Includes a stall that has only just ended. */
  long totalNanos() {
    watch();
    return totalNanos;
  }

  /** Watches for stalls until there are no calls. */
  void watch() {
    long nowNanos = thread.ticker().nanoTime();
    if (beating) {
      totalNanos += Math.max(0, nowNanos - beatAtNanos - USUAL_GAP_NANOS);
    } else {
      beating = true;
      scheduleBeat();
    }
    beatAtNanos = nowNanos;
  }

  private void beat() {
    watch();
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
