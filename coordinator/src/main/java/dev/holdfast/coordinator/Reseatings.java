package dev.holdfast.coordinator;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;

/**
 * Keeps one transaction from giving a seat to a disk on which its node no longer runs (D3). By the
 * time that such a request arrives, the disk that has the seat may be back, and be needed.
 */
final class Reseatings {
  private final ZooKeeperLayout layout;
  private final Znodes znodes;
  private final Map<NodeId, Registrant> consulted = new HashMap<>();

  Reseatings(ZooKeeperLayout layout, Znodes znodes) {
    this.layout = layout;
    this.znodes = znodes;
  }

  /** Returns the record that is to follow {@code current}. */
  ShardMetadata admit(ShardMetadata current, ShardMetadata proposed)
      throws KeeperException, InterruptedException {
    Optional<ReplicaId> successor = current.successorIn(proposed);
    return successor.isPresent() && isReplaced(successor.get()) ? current.unchanged() : proposed;
  }

  /** Fails also if a registration that was consulted has changed since, or was read stale. */
  boolean commit(List<Op> writes) throws KeeperException, InterruptedException {
    var all = new ArrayList<>(writes);
    consulted.forEach((node, known) -> all.add(Op.check(layout.node(node), known.version())));
    return znodes.commit(all);
  }

  private boolean isReplaced(ReplicaId disk) throws KeeperException, InterruptedException {
    NodeId node = disk.node();
    if (!consulted.containsKey(node)) {
      znodes.find(layout.node(node), Registrant::read).ifPresent(it -> consulted.put(node, it));
    }
    Registrant latest = consulted.get(node);
    return latest != null && !latest.member().replica().equals(disk);
  }
}
