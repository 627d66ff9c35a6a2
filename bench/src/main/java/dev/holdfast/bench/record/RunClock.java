package dev.holdfast.bench.record;

import java.util.concurrent.TimeUnit;

/** The first worker's clock, as near as this process can tell it. */
public final class RunClock {
  public static final long SECOND_MICROS = 1_000_000;

  private final long offsetNanos;
  private volatile long originNanos;
  private volatile boolean isSet;

  public RunClock(long offsetNanos) {
    this.offsetNanos = offsetNanos;
    this.originNanos = sharedNanos();
  }

  public long sharedNanos() {
    return System.nanoTime() + offsetNanos;
  }

  public void startAt(long sharedNanos) {
    originNanos = sharedNanos;
    isSet = true;
  }

  /** Until it is, its times cannot be compared with those of the run. */
  public boolean isSet() {
    return isSet;
  }

  /** Time since the load began, warm-up included; negative just before. */
  public long micros() {
    return (sharedNanos() - originNanos) / 1000;
  }

  public void sleepUntil(long micros) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(micros - micros());
  }
}
