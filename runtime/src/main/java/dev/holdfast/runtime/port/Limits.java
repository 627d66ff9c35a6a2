package dev.holdfast.runtime.port;

import java.util.concurrent.TimeUnit;

/**
 * The runtime's bounds and timings. No promise but the life of a key depends on them.
 *
 * @param deadlineNanos how long a request may look for an answer before it gets 503, and so how
 *     long a new owner is given to catch up
 * @param burstNanos how long a request may wait for a credit, in a line that gains no ground
 * @param queueDelayNanos the work for which a crowded object gives credits
 * @param nodeWaitingBytes what a node may hold in its objects' mailboxes; as much again behind
 *     their gates, and again of what it forwards
 * @param objectCacheBytes what one object may keep of the state that it has read or written
 * @param nodeCacheBytes the size of all objects in memory, past which the least used are evicted
 * @param idleNanos how long an unused object stays in memory
 * @param windowBytes what a node may have under way of one kind of call. It holds the seconds for
 *     which a busy object's calls may wait
 * @param nodeWindowBytes the same for all its calls; messages may have a quarter of that
 * @param nodeViewBytes the size of all feeds' views, past which no further feed is taken on
 * @param feedFanOut to how many others a node sends each push of a feed; they pass it on to the
 *     rest
 * @param messageBacklog how many undelivered messages a shard may have before those that sent them
 *     refuse writes
 * @param keyLifeNanos the least time for which an idempotency key is remembered
 */
public record Limits(
    long deadlineNanos,
    long burstNanos,
    long queueDelayNanos,
    long nodeWaitingBytes,
    long objectCacheBytes,
    long nodeCacheBytes,
    long idleNanos,
    long windowBytes,
    long nodeWindowBytes,
    long nodeViewBytes,
    int feedFanOut,
    long messageBacklog,
    long keyLifeNanos) {

  /** How many turns a node runs at once, if that many block or spin. Each needs a thread. */
  public static final int TURNS_AT_ONCE_MAX = 5000;

  /** See {@link #busyRows}. */
  public static final int BUSY_ROWS_MAX = 256;

  /** Keys are promised for an hour; the rest is slack for the wait at the gate and clock drift. */
  public static final Limits DEFAULTS =
      new Limits(
          TimeUnit.SECONDS.toNanos(10),
          TimeUnit.SECONDS.toNanos(1),
          TimeUnit.MILLISECONDS.toNanos(200),
          128 << 20,
          32 << 20,
          256 << 20,
          TimeUnit.MINUTES.toNanos(10),
          96 << 20,
          128 << 20,
          128 << 20,
          20,
          1_000_000,
          TimeUnit.MINUTES.toNanos(65));

  /** Returns the size of all calls' answers that are being received or wait to be handled. */
  public long nodeAnswerBytes() {
    return nodeWindowBytes / 2;
  }

  /** Returns what a node may have under way of its messages. */
  public long messageWindowBytes() {
    return Math.min(Math.min(windowBytes, 24 << 20), nodeWindowBytes / 4);
  }

  /**
   * Returns what all objects' filters may take. With one full cache, that leaves others a fifth.
   */
  public long nodeFilterBytes() {
    return Math.max(nodeCacheBytes / 5 * 4 - objectCacheBytes, nodeCacheBytes / 2);
  }

  /**
   * Returns after how many writes a table counts as busy, and is given memory to make them cheap.
   * It follows the cache, so that small limits reach what only large loads do otherwise.
   */
  public int busyRows() {
    return Math.clamp(objectCacheBytes >> 15, 1, BUSY_ROWS_MAX);
  }

  /** Returns the size of all alarms of objects that are not in memory. */
  public long nodeAlarmBytes() {
    return nodeWindowBytes / 4;
  }

  /** Returns these limits with other bounds for the node. An object's own only ever come down. */
  public Limits withMemory(long waiting, long caches, long windows, long views) {
    return new Limits(
        deadlineNanos,
        burstNanos,
        queueDelayNanos,
        waiting,
        Math.min(objectCacheBytes, caches / 4),
        caches,
        idleNanos,
        windowBytes,
        windows,
        views,
        feedFanOut,
        messageBacklog,
        keyLifeNanos);
  }
}
