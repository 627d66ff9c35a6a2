package dev.holdfast.runtime.admission;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import org.jspecify.annotations.Nullable;

/**
 * Says how many requests each entry node may have under way to one object, so that a crowd waits
 * where it came in. The idea is Breakwater's (Cho and others). For the loop only.
 *
 * <p>An object sets no limit until its queue is longer than what it gets through in {@link
 * Limits#queueDelayNanos}. Its pace is taken by the clock while the queue is not empty, so it
 * follows whatever is scarce: the worker, the loop, or room among its calls. The wait at the gate
 * takes no credits, since fewer requests would not make a disk any faster.
 */
public final class Credits {
  /** The first arrival is having its turn, so a second may wait however long that takes. */
  private static final int LENGTH_MIN = 2;

  private final ObjectAddress object;
  private final NodeRoom node;
  private final Limits limits;

  private int queued;
  private int atGate;
  private int queuedMax = Integer.MAX_VALUE;

  // The pace. All three are halved once they cover more than a burst's time.
  private double served;
  private long busyNanos;
  private long longestGapNanos;

  private long countedAtNanos;

  /** Null unless the object is crowded. */
  private @Nullable Demand demand;

  private long crowdedSinceNanos;
  private long crowdedAtNanos;

  Credits(ObjectAddress object, NodeRoom node) {
    this.object = object;
    this.node = node;
    limits = node.limits;
  }

  /** An arrival has joined the queue. */
  public void onQueued(long nowNanos) {
    if (queued++ == 0) {
      countedAtNanos = nowNanos;
    }
    noteIfCrowded(nowNanos);
  }

  /** An arrival has left the queue without a turn. */
  public void onDropped() {
    queued--;
  }

  /** So many arrivals have had their turns, and wait at the gate. */
  public void onServed(int arrivals, long nowNanos) {
    if (arrivals == 0) {
      return;
    }
    if (busyNanos > limits.burstNanos()) {
      served /= 2;
      busyNanos /= 2;
      longestGapNanos /= 2;
    }
    // Any more of one gap was a stall, which says nothing of the pace.
    long gapNanos = Math.min(nowNanos - countedAtNanos, limits.burstNanos());
    countedAtNanos = nowNanos;
    served += arrivals;
    busyNanos += gapNanos;
    longestGapNanos = Math.max(longestGapNanos, gapNanos);
    queued -= arrivals;
    atGate += arrivals;
    if (busyNanos >= Math.min(limits.queueDelayNanos(), limits.burstNanos())) {
      // A starved host works in waves. With credits for less than two, each would be smaller.
      queuedMax =
          servedIn(Math.min(limits.queueDelayNanos() + 2 * longestGapNanos, limits.burstNanos()));
      noteIfCrowded(nowNanos);
    }
  }

  /** So many arrivals have passed the gate. */
  public void onAnswered(int arrivals) {
    atGate -= arrivals;
  }

  /** A node has sent a request, and has so many under way or waiting. */
  public void onDemand(NodeId from, int requests, long nowNanos) {
    if (demand != null) {
      demand.set(from, requests, nowNanos);
    }
  }

  /** Returns a node's part of the credits. All nodes' buyers then wait about equally long. */
  public int shareOf(NodeId entry) {
    return demand == null ? 0 : (int) Math.ceil(demand.partOf(entry) * total());
  }

  /**
   * Returns whether an arrival would wait for over half of its deadline, and not just for a burst.
   * Credits cannot prevent that where nodes know none, or are more than the credits.
   */
  boolean isSwamped(long nowNanos) {
    return hasStood(nowNanos) && queued >= servedIn(limits.deadlineNanos() / 2);
  }

  /** For a crowded object: returns whether it has ceased to be. */
  boolean review(long nowNanos) {
    if (demand != null) {
      demand.forgetBefore(nowNanos - limits.burstNanos());
      if (queued > queuedMax || demand.total() > total()) {
        crowdedAtNanos = nowNanos;
        if (hasStood(nowNanos)) {
          node.onOverload(nowNanos);
        }
      } else if (nowNanos - crowdedAtNanos >= limits.queueDelayNanos()) {
        demand = null;
      }
    }
    return demand == null;
  }

  void close() {
    if (demand != null) {
      demand = null;
      node.crowded.remove(object);
    }
  }

  private void noteIfCrowded(long nowNanos) {
    if (queued > queuedMax && demand == null) {
      demand = new Demand();
      crowdedSinceNanos = nowNanos;
      crowdedAtNanos = nowNanos;
      node.crowded.put(object, this);
    }
  }

  private boolean hasStood(long nowNanos) {
    return demand != null && nowNanos - crowdedSinceNanos >= limits.burstNanos();
  }

  private double total() {
    return (double) queuedMax + atGate;
  }

  private int servedIn(long nanos) {
    return (int) Math.max(LENGTH_MIN, served * nanos / Math.max(1, busyNanos));
  }
}
