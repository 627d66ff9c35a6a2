package dev.holdfast.replication.shard;

import dev.holdfast.replication.Settings;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the shards for which a node is seeking a new owner at once. Thousands of claims would time
 * out behind each other, and their repeats would fill the loop, so that none ever ended.
 *
 * <p>A follower that waits for its turn sends nothing unasked. It still answers another voter's
 * pre-vote, so two nodes need not have chosen the same shards.
 */
final class Campaigns {
  /** What the frames of one campaign may come to. Those under way fit in one batch. */
  private static final int CAMPAIGN_BYTES = 1 << 10;

  /** More for one tick would hold up the first, which are the shards that clients wait for. */
  private static final int ADMITTED_PER_TICK_MAX = 64;

  private final int activeMax;
  private int admitted;
  private final Set<FailureDetector> active = new HashSet<>();
  private final SequencedSet<FailureDetector> waiting = new LinkedHashSet<>();

  Campaigns(Settings settings) {
    activeMax = Math.max(1, settings.batchBytes() / CAMPAIGN_BYTES);
  }

  boolean isActive(FailureDetector detector) {
    return active.contains(detector);
  }

  /** Gives the detector a turn, now if there is room. */
  void join(FailureDetector detector) {
    waiting.add(detector);
    fill();
  }

  /** Lets those that are waiting go first, so that a shard with no majority keeps no other shut. */
  void giveWay(FailureDetector detector) {
    if (!waiting.isEmpty()) {
      active.remove(detector);
      waiting.add(detector);
    }
  }

  void leave(FailureDetector detector) {
    active.remove(detector);
    waiting.remove(detector);
  }

  /** Fills the places that have come free. To be called with each tick. */
  void admit() {
    admitted = 0;
    fill();
  }

  private void fill() {
    while (active.size() < activeMax && admitted < ADMITTED_PER_TICK_MAX && !waiting.isEmpty()) {
      admitted++;
      FailureDetector next = waiting.removeFirst();
      active.add(next);
      next.campaign();
    }
  }
}
