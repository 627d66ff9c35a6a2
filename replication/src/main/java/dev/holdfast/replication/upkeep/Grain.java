package dev.holdfast.replication.upkeep;

/**
 * Weights, and bounds on moves, are meant for a node that owns about 16 shards. One with many more
 * has no more data or work for that, so several of its shards count as one.
 */
final class Grain {
  private static final int USUAL_SHARDS = 16;

  /** Bounds what a round asks of the loop and of the coordinator. */
  private static final int GRAIN_MAX = 16;

  private Grain() {}

  /** How many shards count as one, where each node owns so many. */
  static int of(int shardsPerNode) {
    return Math.clamp(shardsPerNode / USUAL_SHARDS, 1, GRAIN_MAX);
  }
}
