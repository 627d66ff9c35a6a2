package dev.holdfast.replication.cluster;

import java.util.Collections;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The members of a node's shards, which are few however many shards it has. */
public final class Neighbours {
  private final SortedMap<NodeId, Integer> sharedShards = new TreeMap<>();

  public void add(ShardMetadata record) {
    record.members().forEach(node -> sharedShards.merge(node, 1, Integer::sum));
  }

  public void remove(ShardMetadata record) {
    for (NodeId node : record.members()) {
      sharedShards.merge(node, -1, Integer::sum);
      sharedShards.remove(node, 0);
    }
  }

  /** In the order of their names. The node itself is usually among them. */
  public Set<NodeId> nodes() {
    return Collections.unmodifiableSet(sharedShards.keySet());
  }
}
