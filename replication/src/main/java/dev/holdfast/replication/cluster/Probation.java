package dev.holdfast.replication.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The nodes that have lately stalled or been taken for dead, and so should be given no more work. A
 * full host looks well between its stalls, and would otherwise get back each shard that it loses. A
 * node that is still warming up, is short of CPU or of disk, or is about to stop, serves a term for
 * as long as that lasts.
 *
 * <p>Each node judges itself, and tells the others. It is only a preference: such a node still
 * votes, keeps what it owns unless it is starved, and claims what nobody else can.
 */
public final class Probation {
  /** The longest term, in first terms. A node that does well for so long starts afresh. */
  static final int TERMS_MAX = 16;

  private static final int REMEMBERED_TERMS = 4;

  /**
   * An unready node's word lasts this part of a first term, so it lapses soon after it is ready.
   */
  private static final int WORDS_PER_TERM = 5;

  /** A starved node sheds a few shards for each reading of its CPU, so no more than it must. */
  private static final long SHEDDING_GAP_NANOS = 300_000_000;

  private final NodeId self;
  private final LongSupplier clock;
  private final long firstTermNanos;
  private final Map<NodeId, Long> endTimes = new HashMap<>();
  private long termNanos;
  private boolean isUnready;
  private boolean isShortOfDisk;
  private boolean isStarved;
  private long recoversAt;
  private long shedsAt;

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

  /** Says whether this node is warming up or stopping. That is no lapse, and lengthens no term. */
  public void setUnready(boolean unready) {
    isUnready = unready;
  }

  public void setShortOfDisk(boolean shortOfDisk) {
    isShortOfDisk = shortOfDisk;
  }

  public void setStarved(boolean starved) {
    if (isStarved) {
      onRetreat();
    }
    isStarved = starved;
    postponeShedding(); // The same crowd may have starved the heirs, whose word is yet to come.
  }

  /** A node that has shed shards looks well only until it has them again. */
  public void onRetreat() {
    recoversAt = clock.getAsLong() + TERMS_MAX * firstTermNanos;
  }

  /** Whether this node is warming up, stopping or short of disk, whatever CPU it gets. */
  public boolean isLastResort() {
    return isUnready || isShortOfDisk;
  }

  /** Whether this node is serving a term for a stall, or for having been taken for dead. */
  public boolean hasLapsed() {
    return endTimes.getOrDefault(self, 0L) > clock.getAsLong();
  }

  /** Whether this node is starved, and it is time that it handed another shard over. */
  public boolean shouldShed() {
    return isStarved && clock.getAsLong() >= shedsAt;
  }

  public void postponeShedding() {
    shedsAt = clock.getAsLong() + SHEDDING_GAP_NANOS;
  }

  /** Whether this node's host withholds CPU that the node needs. */
  public boolean isStarved() {
    return isStarved;
  }

  /** Whether this node is on probation, or was until a few first terms ago. */
  public boolean hasLapsedLately() {
    Long lastEnd = endTimes.get(self);
    return lastEnd != null && clock.getAsLong() - lastEnd < REMEMBERED_TERMS * firstTermNanos;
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
    boolean isUnfit = isLastResort() || isStarved || clock.getAsLong() < recoversAt;
    long leastNanos = isUnfit && node.equals(self) ? firstTermNanos / WORDS_PER_TERM : 0;
    return Math.max(leastNanos, endTimes.getOrDefault(node, 0L) - clock.getAsLong());
  }

  public boolean includes(NodeId node) {
    return nanosLeft(node) > 0;
  }
}
