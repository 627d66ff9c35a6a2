package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.Peer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The attempts at this owner whose clients have gone. The loop adds them and workers look them up,
 * so an attempt that nobody cancels costs no bookkeeping.
 */
final class Cancellations {
  /** Any more are ignored, and their attempts run, which is always safe. */
  private static final int ATTEMPTS_MAX = 32_768;

  private final Map<Attempt, Long> cancelledAtNanos = new ConcurrentHashMap<>();
  private long sweptAtNanos;

  private record Attempt(Peer from, int shard, long number) {}

  void add(Peer from, int shard, long attempt, long nowNanos) {
    if (cancelledAtNanos.size() < ATTEMPTS_MAX) {
      cancelledAtNanos.put(new Attempt(from, shard, attempt), nowNanos);
    }
  }

  /** Any thread may ask. */
  boolean contains(Peer from, int shard, long attempt) {
    return !cancelledAtNanos.isEmpty()
        && cancelledAtNanos.containsKey(new Attempt(from, shard, attempt));
  }

  /** Forgets the attempts that were cancelled a request's whole deadline ago. */
  void expire(long nowNanos, long deadlineNanos) {
    if (nowNanos - sweptAtNanos >= deadlineNanos / 2) {
      sweptAtNanos = nowNanos;
      cancelledAtNanos.values().removeIf(atNanos -> nowNanos - atNanos >= deadlineNanos);
    }
  }
}
