package dev.holdfast.simulator.core;

import dev.holdfast.replication.port.CpuGauge;

/** A processor core. Work that is charged to it keeps it busy, and the next work has to wait. */
public final class Core {
  private final Scheduler scheduler;
  private int slowdown = 1;
  private long freeAt;
  private long runNanos;
  private long waitNanos;

  public Core(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Gives the node only one part in so many of this core, as if other programs took the rest. */
  public void share(int parts) {
    slowdown = parts;
  }

  public void charge(long nanos) {
    freeAt = Math.max(freeAt, scheduler.now()) + nanos * slowdown;
    runNanos += nanos;
    waitNanos += nanos * (slowdown - 1);
  }

  public long nanosUntilFree() {
    return Math.max(0, freeAt - scheduler.now());
  }

  /**
   * Returns what has been charged since the last call, and how long it waited for other programs.
   */
  public CpuGauge.Usage takeUsage() {
    var usage = new CpuGauge.Usage(runNanos, waitNanos);
    runNanos = 0;
    waitNanos = 0;
    return usage;
  }
}
