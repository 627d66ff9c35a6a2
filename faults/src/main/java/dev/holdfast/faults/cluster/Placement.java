package dev.holdfast.faults.cluster;

import java.util.List;

/** Where a node says that an object is. */
public record Placement(Node owner, List<Node> replicas, long epoch) {
  public List<Node> followers() {
    return replicas.stream().filter(replica -> replica != owner).toList();
  }
}
