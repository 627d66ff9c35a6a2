package dev.holdfast.replication.shard;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * Sends one heartbeat to each node that shares any shard with this one, however many they share.
 */
public final class Heartbeats {
  private final Host host;
  private final Collection<Replica> replicas;
  private long sentAt;

  /** {@code replicas} is a live view of the node's replicas. */
  public Heartbeats(Host host, Collection<Replica> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  public long nanosUntilDue() {
    return sentAt + host.settings.heartbeatNanos() - host.now();
  }

  public void tick() {
    if (nanosUntilDue() <= 0 && !host.isStalled()) {
      send();
    }
  }

  public void send() {
    sentAt = host.now();
    var lines = new TreeMap<NodeId, List<Message.Serving>>();
    for (Replica replica : replicas) {
      boolean inCharge = replica.isInCharge();
      for (NodeId member : replica.record().members()) {
        List<Message.Serving> serving = lines.computeIfAbsent(member, _ -> new ArrayList<>());
        if (inCharge) {
          serving.add(new Message.Serving(replica.shard(), replica.epoch()));
        }
      }
    }
    lines.remove(host.self.node());
    lines.forEach((node, serving) -> host.send(node, new Message.Heartbeat(serving)));
  }
}
