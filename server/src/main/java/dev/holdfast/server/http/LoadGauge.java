package dev.holdfast.server.http;

import java.time.Duration;

/** Hears how busy an {@link HttpThread} is, and says when its connections are to go elsewhere. */
interface LoadGauge {
  /** A thread reports this often while it has work. */
  long REPORT_NANOS = Duration.ofMillis(40).toNanos();

  /**
   * What a thread has done since its last report.
   *
   * @param outOfMemory whether its own budget is spent
   */
  record Load(long cpuNanos, long elapsedNanos, int bursts, boolean outOfMemory) {
    /** Returns the part of a core that it has used. */
    double share() {
      return (double) cpuNanos / elapsedNanos;
    }
  }

  void report(Load load, long nowNanos);

  /** The thread has answered a request with 429. */
  default void onRefusal() {}

  /** If not, the connection takes what it has brought to another thread. */
  default boolean hasTimeToRead(long burstNanos) {
    return true;
  }
}
