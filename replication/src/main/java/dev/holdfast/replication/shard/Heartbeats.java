package dev.holdfast.replication.shard;

import java.util.Objects;
import java.util.LinkedHashMap;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Sends one heartbeat to each node that shares any shard with this one, however many they share.
 */
public final class Heartbeats {
  private final Host host;
  private final Collection<Replica> replicas;
  private long dueAt;
  private long periodsAtRest;
  private long signedAt;

  /** {@code replicas} is a live view of the node's replicas. */
  public Heartbeats(Host host, Collection<Replica> replicas) {
    this.host = host;
    this.replicas = replicas;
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
    var lines = new LinkedHashMap<NodeId, List<Message.Serving>>();
    host.neighbours.nodes().forEach(node -> lines.put(node, new ArrayList<>()));
    for (Replica replica : replicas) {
      if (replica.isInCharge()) {
        var line = new Message.Serving(replica.shard(), replica.epoch());
        replica.record().members().forEach(it -> Objects.requireNonNull(lines.get(it)).add(line));
      }
    }
    lines.remove(host.self.node());
    lines.forEach((node, serving) -> {
      host.tellOfProbation(node); // First, or the heartbeat would make this node look fit.
      host.sendLingering(node, new Message.Heartbeat(serving, host.liveness.ownOutOfMemoryRun()));
    });
  }

  /** They tell a node whose disk has stalled from one that is paused, and vouch for no shard. */
  private void sendSignsOfLife() {
    signedAt = host.now();
    host.sendToOthers(
        replicas.stream().flatMap(it -> it.record().members().stream()).distinct().toList(),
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
