package dev.holdfast.replication.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The newest run heard from each node, and whether its heartbeats still come. */
public final class Liveness {
  private final NodeId self;
  private final LongSupplier clock;
  private final long silenceNanos;
  private final Map<NodeId, Long> newestRuns = new HashMap<>();
  private final Map<NodeId, Long> heartbeatTimes = new HashMap<>();

  /** Which run of its node a sender is. */
  public enum Run {
    /** A later run has been heard from, so nothing that this one says counts (D1). */
    SUPERSEDED,
    KNOWN,
    NEW
  }

  public Liveness(NodeId self, LongSupplier clock, long silenceNanos) {
    this.self = self;
    this.clock = clock;
    this.silenceNanos = silenceNanos;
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

  public void onHeartbeat(NodeId node) {
    heartbeatTimes.put(node, clock.getAsLong());
  }

  public void onLinkClosed(NodeId node) {
    heartbeatTimes.remove(node);
  }

  public boolean isUp(NodeId node) {
    Long heardAt = heartbeatTimes.get(node);
    return node.equals(self) || (heardAt != null && clock.getAsLong() - heardAt < silenceNanos);
  }
}
