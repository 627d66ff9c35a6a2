package dev.holdfast.replication.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The nodes that have lately stalled, been slow or been taken for dead, and so should be given no
 * more work. A full host looks well between its stalls, and would otherwise get back each shard
 * that it loses.
 *
 * <p>Each node judges itself, and tells the others. It is only a preference: such a node still
 * votes, and claims what nobody else can.
 */
public final class Probation {
  /** The longest term, in first terms. A node that does well for so long starts afresh. */
  private static final int TERMS_MAX = 16;

  private final NodeId self;
  private final LongSupplier clock;
  private final long firstTermNanos;
  private final Map<NodeId, Long> endTimes = new HashMap<>();
  private long termNanos;

  public Probation(NodeId self, LongSupplier clock, long firstTermNanos) {
    this.self = self;
    this.clock = clock;
    this.firstTermNanos = firstTermNanos;
  }

  /**
   * Begins this node's term, or begins it again. One that follows soon on the last is twice as
   * long, since some trouble shows only when the node has shards to lose.
   */
  public void onLapse() {
    long now = clock.getAsLong();
    long longest = TERMS_MAX * firstTermNanos;
    Long lastEnd = endTimes.get(self);
    if (lastEnd == null || now - lastEnd >= longest) {
      termNanos = firstTermNanos;
    } else if (now >= lastEnd) {
      termNanos = Math.min(2 * termNanos, longest);
    }
    endTimes.put(self, now + termNanos);
  }

  /** Another node has said how much of its term is left. */
  public void onWord(NodeId node, long nanosLeft) {
    endTimes.put(node, clock.getAsLong() + nanosLeft);
  }

  /** A new run has forgotten its term, and the others must rank it as it ranks itself. */
  public void onNewRun(NodeId node) {
    endTimes.remove(node);
  }

  public long nanosLeft(NodeId node) {
    return Math.max(0, endTimes.getOrDefault(node, 0L) - clock.getAsLong());
  }

  /** Returns whether no node has been heard to be on probation for as long as the longest term. */
  public boolean isQuiet() {
    long since = clock.getAsLong() - TERMS_MAX * firstTermNanos;
    return endTimes.values().stream().allMatch(end -> end <= since);
  }

  public boolean includes(NodeId node) {
    return nanosLeft(node) > 0;
  }
}
