package dev.holdfast.replication.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * The newest run heard from each node, whether its heartbeats still come, and what they say of its
 * last run.
 */
public final class Liveness {
  private final Peer self;
  private final LongSupplier clock;
  private final long silenceNanos;
  private final Map<NodeId, Long> newestRuns = new HashMap<>();
  private final Map<NodeId, Long> heartbeatTimes = new HashMap<>();
  private final Map<NodeId, Long> signTimes = new HashMap<>();
  private final Map<NodeId, Word> words = new HashMap<>();
  private long comebacks;

  /** What a run has said in its heartbeats. */
  private record Word(long run, long outOfMemoryRun) {}

  /** Which run of its node a sender is. */
  public enum Run {
    /** A later run has been heard from, so nothing that this one says counts (D1). */
    SUPERSEDED,
    KNOWN,
    NEW
  }

  public Liveness(Peer self, LongSupplier clock, long silenceNanos) {
    this.self = self;
    this.clock = clock;
    this.silenceNanos = silenceNanos;
    onOwnOutOfMemory(0);
  }

  public Run meet(Peer peer) {
    long newest = newestRuns.getOrDefault(peer.node(), 0L);
    if (peer.run() > newest) {
      newestRuns.put(peer.node(), peer.run());
      return Run.NEW;
    }
    return peer.run() == newest ? Run.KNOWN : Run.SUPERSEDED;
  }

  public boolean isSuperseded(Peer peer) {
    return peer.run() < newestRuns.getOrDefault(peer.node(), 0L);
  }

  public void onHeartbeat(Peer from, long outOfMemoryRun) {
    comebacks += isUp(from.node()) ? 0 : 1;
    heartbeatTimes.put(from.node(), clock.getAsLong());
    onSignOfLife(from.node());
    words.put(from.node(), new Word(from.run(), outOfMemoryRun));
  }

  /** How often a node that was not up has sent a heartbeat. */
  public long comebacks() {
    return comebacks;
  }

  public void onSignOfLife(NodeId node) {
    signTimes.put(node, clock.getAsLong());
  }

  /** Whether its process has been heard within that time, be its disk ever so slow. */
  public boolean hasShownLife(NodeId node, long withinNanos) {
    Long heardAt = signTimes.get(node);
    return isLinked(node) && heardAt != null && clock.getAsLong() - heardAt < withinNanos;
  }

  /** Notes that an earlier run of this node ran out of heap. */
  public void onOwnOutOfMemory(long run) {
    words.put(self.node(), new Word(self.run(), run));
  }

  /** Returns the run of this node that ran out of heap, or 0 if the last one did not. */
  public long ownOutOfMemoryRun() {
    return Objects.requireNonNull(words.get(self.node())).outOfMemoryRun;
  }

  public Fate fateOf(Peer peer) {
    Word word = words.get(peer.node());
    if (word == null || word.run < peer.run() || (word.run == peer.run() && !isUp(peer.node()))) {
      return Fate.UNKNOWN;
    }
    return word.outOfMemoryRun == peer.run() ? Fate.OUT_OF_MEMORY : Fate.NOT_OUT_OF_MEMORY;
  }

  public void onLinkClosed(NodeId node) {
    heartbeatTimes.remove(node);
  }

  /** Whether its link has stayed open since its last heartbeat, however long ago that was. */
  public boolean isLinked(NodeId node) {
    return heartbeatTimes.containsKey(node);
  }

  public boolean isUp(NodeId node) {
    Long heardAt = heartbeatTimes.get(node);
    return node.equals(self.node())
        || (heardAt != null && clock.getAsLong() - heardAt < silenceNanos);
  }
}
