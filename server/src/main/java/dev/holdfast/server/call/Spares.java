package dev.holdfast.server.call;

import java.time.Duration;

/**
 * How many connections a pool may keep at a service that is full. Each one that lies idle there is
 * one that another node lacks, so it keeps what its mean load needs, and a burst waits a moment.
 * The load of the moment would not do: what is closed in a lull may not be had again. For the
 * pool's thread only. See journal/connections-for-a-show-that-is-behind.md.
 */
final class Spares {
  private static final double MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  /** The runtime keeps an eighth from any one kind of call, and the rest keeps its queue short. */
  private static final int SPARE_PART = 4;

  private static final int SPARES_MIN = 4;

  private double meanCalls;
  private int calls;
  private long countedAtNanos;

  Spares(long nowNanos) {
    countedAtNanos = nowNanos;
  }

  /** Notes how many calls the pool has from now on. */
  void onLoad(int callsNow, long nowNanos) {
    meanCalls += (calls - meanCalls) * Math.min(1, (nowNanos - countedAtNanos) / MEMORY_NANOS);
    calls = callsNow;
    countedAtNanos = nowNanos;
  }

  /** Returns for how many calls the pool needs room. */
  long placesNeeded(long nowNanos) {
    onLoad(calls, nowNanos);
    long load = Math.max(calls, Math.round(meanCalls));
    return load + Math.max(SPARES_MIN, load / SPARE_PART);
  }
}
