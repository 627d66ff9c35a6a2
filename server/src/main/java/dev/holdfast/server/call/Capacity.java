package dev.holdfast.server.call;

import java.time.Duration;

/**
 * How many connections a node can really have to one destination. No service says so, and other
 * nodes share its limit, so this is the number that were open when a further one was last denied.
 * It rises only as more are opened: attempts that hang would take any that were merely presumed.
 * All of the destination's pools share it, on any thread.
 *
 * <p>A node that fills a service gives a few connections back. If it froze with them all, its
 * successor would take the service to be down, and take on calls that it could not send.
 */
final class Capacity {
  /** A limit that nothing has met for so long is no longer one. */
  static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  /** A search for the limit opens connections that then lie idle, so it rests for each of them. */
  private static final long REST_NANOS_PER_IDLE = Duration.ofMillis(20).toNanos();

  private static final long REST_NANOS_MIN = Duration.ofMillis(500).toNanos();

  private static final int GIVEN_BACK_PART = 16;
  private static final int GIVEN_BACK_MAX = 16;

  private int open;
  private int callsPerConnection = 1;

  /** 0 while none is known. */
  private int limit;

  private long deniedAtNanos;

  /** Whether the last denial was the service's, and not for the node's own lack of sockets. */
  private boolean wasServiceFull;

  private boolean isShutOut;

  // How many connections have been given back and not opened again, and how many more must be.
  private int givenBack;
  private int owed;

  /** Returns how many attempts the connections can carry at once. */
  synchronized int attempts(long nowNanos) {
    long connections = isLimited(nowNanos) ? limit : Integer.MAX_VALUE;
    return Math.clamp(connections * callsPerConnection, 1, Integer.MAX_VALUE);
  }

  synchronized boolean isLimited(long nowNanos) {
    return limit > 0 && nowNanos - deniedAtNanos < MEMORY_NANOS;
  }

  /** Returns whether the service has lately had no room for one more, from this or any node. */
  synchronized boolean isServiceFull(long nowNanos) {
    return wasServiceFull && isLimited(nowNanos);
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

  /** Returns whether the service listens, but has closed every connection that this node opened. */
  synchronized boolean isShutOut() {
    return isShutOut;
  }

  synchronized boolean hasConnections() {
    return open > 0;
  }

  synchronized void onOpened(int calls) {
    open++;
    isShutOut = false;
    givenBack = Math.max(0, givenBack - 1);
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
    wasServiceFull = false;
    isShutOut = false;
    owed = 0;
  }

  synchronized void onServiceFull(long nowNanos) {
    onDenied(nowNanos);
    wasServiceFull = open > 0;
    isShutOut = open == 0;
    leaveRoomIfFullSince(nowNanos);
  }

  /** A connection that was dialed before a denial, but counted after it, took some of the room. */
  synchronized void leaveRoomIfFullSince(long nanos) {
    if (wasServiceFull && deniedAtNanos - nanos >= 0) {
      int room = Math.min((open + givenBack) / GIVEN_BACK_PART, GIVEN_BACK_MAX);
      owed = Math.max(0, room - givenBack);
      limit = open - owed;
    }
  }

  synchronized boolean owesConnections() {
    return owed > 0;
  }

  /** Returns whether an idle connection must be closed, and counts it if so. */
  synchronized boolean tryGiveBack() {
    if (owed == 0) {
      return false;
    }
    owed--;
    givenBack++;
    return true;
  }
}
