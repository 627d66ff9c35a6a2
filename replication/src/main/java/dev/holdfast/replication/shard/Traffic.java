package dev.holdfast.replication.shard;

/** Whether a shard is <em>busy</em>, by how fast a replica's log grows. Any role can tell. */
final class Traffic {
  /** A busy shard writes so many full batches in a second. */
  private static final int BUSY_BATCHES = 4;

  private static final long SECOND_NANOS = 1_000_000_000;

  /** Its owner may be slow, and then silent, before anybody takes over. */
  private static final long MEMORY_NANOS = 5 * SECOND_NANOS;

  private final Replica replica;
  private final Host host;
  private long countedWeight;
  private long countedAt;
  private long busyAt = Long.MIN_VALUE / 2;

  Traffic(Replica replica) {
    this.replica = replica;
    this.host = replica.host;
    countedWeight = replica.copy.log().totalWeight();
    countedAt = host.now();
  }

  void tick() {
    long weight = replica.copy.log().totalWeight();
    boolean isEnough = weight - countedWeight >= (long) BUSY_BATCHES * host.settings.batchBytes();
    if (isEnough || host.hasPassed(SECOND_NANOS, countedAt)) {
      busyAt = isEnough ? host.now() : busyAt;
      countedWeight = weight;
      countedAt = host.now();
    }
  }

  boolean isBusy() {
    return !host.hasPassed(SECOND_NANOS, busyAt);
  }

  boolean wasBusyLately() {
    return !host.hasPassed(MEMORY_NANOS, busyAt);
  }
}
