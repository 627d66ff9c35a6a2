package dev.holdfast.replication.health;

/** The mean of some durations. */
final class Mean {
  private long sumMicros;
  private long count;

  void add(long micros) {
    sumMicros += micros;
    count++;
  }

  /** Starts afresh, and returns the mean so far. That is zero only if nothing was added. */
  long takeMicros() {
    long mean = count == 0 ? 0 : Math.max(1, sumMicros / count);
    sumMicros = 0;
    count = 0;
    return mean;
  }
}
