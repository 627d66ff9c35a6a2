package dev.holdfast.server.metrics;

import java.util.concurrent.atomic.LongAdder;

/** Counts the runs of one kind of an application's code. Any thread may use it. */
public final class Outcomes {
  private final LongAdder all = new LongAdder();
  private final LongAdder failed = new LongAdder();

  /** The counts at one moment. */
  public record Tally(long all, long failed) {
    public Tally since(Tally earlier) {
      return new Tally(all - earlier.all, failed - earlier.failed);
    }

    public double failedShare() {
      return failed / (double) Math.max(1, all);
    }
  }

  public void count(boolean hasFailed) {
    all.increment();
    if (hasFailed) {
      failed.increment();
    }
  }

  public Tally tally() {
    long failures = failed.sum();
    return new Tally(all.sum(), failures);
  }
}
