package dev.holdfast.runtime.work.call;

/** A token bucket that keeps attempts to a rate. For one thread at a time. */
final class Permits {
  /** How much unused rate may be saved up: a few ticks' worth. */
  private static final double BURST_SECONDS = 0.03;

  private final double perSecond;
  private final double burstSeconds;
  private double left = Double.MAX_VALUE;
  private long refilledAtNanos;

  Permits(double perSecond, long nowNanos) {
    this(perSecond, BURST_SECONDS, nowNanos);
  }

  Permits(double perSecond, double burstSeconds, long nowNanos) {
    this.perSecond = perSecond;
    this.burstSeconds = burstSeconds;
    refilledAtNanos = nowNanos;
  }

  void refill(long nowNanos) {
    left += perSecond * (nowNanos - refilledAtNanos) / 1e9;
    left = Math.min(left, 1 + perSecond * burstSeconds);
    refilledAtNanos = nowNanos;
  }

  boolean isEmpty() {
    return left < 1;
  }

  void take() {
    left--;
  }
}
