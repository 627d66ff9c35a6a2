package dev.holdfast.runtime.admission;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a node's room for sleeping objects' alarms equally among the wake queues that need any.
 */
public final class AlarmRoom {
  /** An alarm, its places in a map and a tree, and an address with a long id. */
  private static final int ALARM_BYTES = 384;

  private final long alarmsMax;
  private final AtomicInteger wakeQueues = new AtomicInteger();

  AlarmRoom(long bytesMax) {
    alarmsMax = bytesMax / ALARM_BYTES;
  }

  /** Counts wake queues that need room, or no longer do if the change is negative. */
  public void addWakeQueues(int change) {
    wakeQueues.addAndGet(change);
  }

  /** For any thread: returns how many alarms each may keep now. */
  public long alarmsForEach() {
    return alarmsMax / Math.max(1, wakeQueues.get());
  }
}
