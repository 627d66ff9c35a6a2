package dev.holdfast.replication;

/**
 * The protocol's timings and bounds. Safety depends on none of them.
 *
 * @param heartbeatNanos how often nodes that share a shard hear from each other
 * @param silenceNanos how long an owner may go unheard before its followers ask about it
 * @param retryNanos how long a message may go unanswered before it is sent again
 * @param deferenceNanos how long a follower leaves a claim to an equally good, preferred one
 * @param applyNanos how often committed entries are applied into the store
 * @param repairGraceNanos how long a replica may be away before it is replaced
 * @param repairBytesPerSecond what a node may spend on replicas that catch up while it has nothing
 *     else to do
 * @param batchBytes the size of an append, or of a part of a snapshot
 * @param windowBytes what may be on its way to one follower of one shard
 * @param unappliedBytesMax what one shard may hold that the store does not have yet
 * @param retainedBytesMax what a node keeps of applied entries, on disk, for replicas that lag
 * @param checkpointBytes how much write-ahead log is written between checkpoints
 */
public record Settings(
    long heartbeatNanos,
    long silenceNanos,
    long retryNanos,
    long deferenceNanos,
    long applyNanos,
    long repairGraceNanos,
    long repairBytesPerSecond,
    int batchBytes,
    long windowBytes,
    long unappliedBytesMax,
    long retainedBytesMax,
    long checkpointBytes) {

  private static final long MILLIS = 1_000_000;

  /** How often {@code Replicator.tick} should be called. */
  public static final long TICK_NANOS = 10 * MILLIS;

  /** The whole node may hold this many times what one shard may, unapplied. */
  public static final int FULL_SHARDS_MAX = 4;

  public static final Settings DEFAULTS =
      new Settings(
          100 * MILLIS,
          600 * MILLIS,
          200 * MILLIS,
          400 * MILLIS,
          20 * MILLIS,
          30_000 * MILLIS,
          40 << 20,
          256 << 10,
          4 << 20,
          64 << 20,
          1 << 30,
          64 << 20);

  /** A node that stands still for this long can be taken for dead. */
  public long stallNanos() {
    // The heartbeats of a node that rests are a third of a silence apart.
    return silenceNanos * 2 / 3;
  }

  /** How long a node that has stalled is given no more work, the first time. */
  public long probationNanos() {
    return repairGraceNanos / 3;
  }

  public Settings withRepair(long graceNanos, long bytesPerSecond) {
    return new Settings(
        heartbeatNanos,
        silenceNanos,
        retryNanos,
        deferenceNanos,
        applyNanos,
        graceNanos,
        bytesPerSecond,
        batchBytes,
        windowBytes,
        unappliedBytesMax,
        retainedBytesMax,
        checkpointBytes);
  }

  /** The bytes are for the whole node. A shard's own bound only ever comes down. */
  public Settings withMemory(long unappliedBytes) {
    return new Settings(
        heartbeatNanos,
        silenceNanos,
        retryNanos,
        deferenceNanos,
        applyNanos,
        repairGraceNanos,
        repairBytesPerSecond,
        batchBytes,
        windowBytes,
        Math.min(unappliedBytesMax, unappliedBytes / FULL_SHARDS_MAX),
        retainedBytesMax,
        checkpointBytes);
  }
}
