package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;

/**
 * Sends one heartbeat to each node that shares any shard with this one, however many they share.
 */
public final class Heartbeats {
  private final Host host;
  private long dueAt;
  private long periodsAtRest;
  private long signedAt;

  public Heartbeats(Host host) {
    this.host = host;
  }

  public long nanosUntilDue() {
    return dueAt - host.now();
  }

  public void tick() {
    if (nanosUntilDue() > 0) {
      return;
    }
    if (!host.isStalled()) {
      dueAt = host.now() + host.settings.heartbeatNanos();
      if (!host.isAtRest() || ++periodsAtRest % periodsPerHeartbeatAtRest() == 0) {
        send();
      }
    } else if (host.hasPassed(host.settings.silenceNanos(), signedAt)) {
      sendSignsOfLife();
    }
  }

  public void send() {
    Neighbours neighbours = host.neighbours();
    for (NodeId node : neighbours.nodes()) {
      host.tellOfProbation(node); // First, or the heartbeat would make this node look fit.
      host.sendLingering(node, neighbours.heartbeatFor(node, host.liveness.ownOutOfMemoryRun()));
    }
  }

  /** They tell a node whose disk has stalled from one that is paused, and vouch for no shard. */
  private void sendSignsOfLife() {
    signedAt = host.now();
    host.sendToOthers(
        host.neighbours().nodes(),
        new Message.OnProbation(host.probation.nanosLeft(host.self.node())));
  }

  /**
   * Heartbeats are most of what an idle node costs, so it leaves some out. Its death is noticed no
   * later for that, as silence counts from the last one; only a pause is forgiven a little less.
   */
  private long periodsPerHeartbeatAtRest() {
    return Math.max(1, host.settings.silenceNanos() / 3 / host.settings.heartbeatNanos());
  }
}
