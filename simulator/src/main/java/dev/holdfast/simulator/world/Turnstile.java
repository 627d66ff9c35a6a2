package dev.holdfast.simulator.world;

import dev.holdfast.simulator.core.Scheduler;

/** Lets operations through in order and at a limited rate, as a small coordinator does. */
public final class Turnstile {
  private final Scheduler scheduler;
  private long nanosEach;
  private long freeAt;
  private long longestWaitNanos;

  Turnstile(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Until this is called there is no limit. */
  public void limitTo(int perSecond) {
    nanosEach = 1_000_000_000L / perSecond;
  }

  /** The longest that an operation has had to wait since this was last asked. */
  public long takeLongestWaitNanos() {
    long longest = longestWaitNanos;
    longestWaitNanos = 0;
    return longest;
  }

  void admit(Runnable operation) {
    if (nanosEach == 0) {
      operation.run();
      return;
    }
    long wait = Math.max(0, freeAt - scheduler.now());
    freeAt = scheduler.now() + wait + nanosEach;
    longestWaitNanos = Math.max(longestWaitNanos, wait);
    scheduler.after(wait, operation);
  }
}
