package dev.holdfast.server.call;

import java.time.Duration;

/**
 * How many connections a node can really have to one destination. No service says so, and other
 * nodes share its limit, so this is the number that were open when a further one was last denied.
 * It rises only as more are opened: attempts that hang would take any that were merely presumed.
 * All of the destination's pools share it, on any thread.
 */
final class Capacity {
  /** A limit that nothing has met for so long is no longer one. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  /** A search for the limit opens connections that then lie idle, so it rests for each of them. */
  private static final long REST_NANOS_PER_IDLE = Duration.ofMillis(20).toNanos();

  private static final long REST_NANOS_MIN = Duration.ofMillis(500).toNanos();

  private int open;
  private int callsPerConnection = 1;

  /** 0 while none is known. */
  private int limit;

  private long deniedAtNanos;

  /** Returns how many attempts the connections can carry at once. */
  synchronized int attempts(long nowNanos) {
    long connections = isLimited(nowNanos) ? limit : Integer.MAX_VALUE;
    return Math.clamp(connections * callsPerConnection, 1, Integer.MAX_VALUE);
  }

  synchronized boolean isLimited(long nowNanos) {
    return limit > 0 && nowNanos - deniedAtNanos < MEMORY_NANOS;
  }

  /**
   * Returns whether it is time to find out if the limit has risen. Idle connections are counted
   * now, since at the denial even those that calls were waiting for had only just opened.
   */
  synchronized boolean mayHaveRisen(int callsUnderWay, int pools, long nowNanos) {
    long idleInEach = ((long) limit - callsUnderWay / callsPerConnection) / pools;
    long restNanos = Math.clamp(idleInEach * REST_NANOS_PER_IDLE, REST_NANOS_MIN, MEMORY_NANOS / 2);
    return isLimited(nowNanos) && nowNanos - deniedAtNanos >= restNanos;
  }

  synchronized boolean hasConnections() {
    return open > 0;
  }

  synchronized void onOpened(int calls) {
    open++;
    callsPerConnection = Math.max(1, calls);
    limit = limit == 0 ? 0 : Math.max(limit, open);
  }

  synchronized void onClosed() {
    open--;
  }

  /** A service that allows no connection at all is down, which says nothing of its limit. */
  synchronized void onDenied(long nowNanos) {
    limit = open;
    deniedAtNanos = nowNanos;
  }
}
