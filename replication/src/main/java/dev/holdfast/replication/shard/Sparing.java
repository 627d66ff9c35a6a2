package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;

/**
 * Whether an owner sends a member no entries, for the sake of its disk (F2). Such a member would
 * never hear of the deletions that could free it. So now and then it is <em>offered</em> a
 * snapshot, which it takes if that is much smaller than its copy ({@link SnapshotReceiver}).
 */
final class Sparing {
  private static final int DOUBLINGS_MAX = 4;

  /** Large shards are offered one at a time, or none might find room. Many shards are small. */
  private static final int SHARDS_PER_OFFER = 1024;

  private final Host host;
  private final NodeId node;
  private boolean isSpared;
  private boolean isOffering;
  private long waitBeganAt;
  private int doublings;

  Sparing(Host host, NodeId node) {
    this.host = host;
    this.node = node;
  }

  boolean isSpared() {
    return isSpared;
  }

  void setSpared(boolean spared) {
    if (spared != isSpared) {
      isSpared = spared;
      waitBeganAt = host.now();
      doublings = 0;
    }
  }

  boolean isOffering() {
    return isOffering;
  }

  /** Returns whether an offer begins now. It must lead to {@link #endOffer}. */
  boolean tryToOffer() {
    boolean isDue =
        host.isOutOfDisk(node)
            && host.liveness.isUp(node)
            && host.hasPassed(host.settings.repairGraceNanos() << doublings, waitBeganAt)
            && host.offers.getOrDefault(node, 0) <= host.map.shardCount() / SHARDS_PER_OFFER;
    if (isDue) {
      isOffering = true;
      host.offers.merge(node, 1, Integer::sum);
    }
    return isDue;
  }

  void endOffer() {
    if (isOffering) {
      isOffering = false;
      host.offers.merge(node, -1, Integer::sum);
      waitBeganAt = host.now();
      doublings = Math.min(doublings + 1, DOUBLINGS_MAX);
    }
  }
}
