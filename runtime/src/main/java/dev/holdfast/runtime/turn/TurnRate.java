package dev.holdfast.runtime.turn;

import java.util.concurrent.TimeUnit;

/** Measures how many turns a second an object runs. Its worker counts, and any thread may ask. */
final class TurnRate {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private long sinceNanos;
  private long turns;
  private volatile long perSecond;

  TurnRate(long nowNanos) {
    sinceNanos = nowNanos;
  }

  void count(long nowNanos) {
    turns++;
    if (nowNanos - sinceNanos >= WINDOW_NANOS) {
      perSecond = TimeUnit.SECONDS.toNanos(turns) / (nowNanos - sinceNanos);
      sinceNanos = nowNanos;
      turns = 0;
    }
  }

  long perSecond() {
    return perSecond;
  }
}
