package dev.holdfast.runtime.routing;

import dev.holdfast.replication.cluster.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * For how long each node has not been heard. It is counted in checks, so that a node which was
 * itself paused blames nobody.
 */
final class NodeSilence {
  private static final int CHECKS_MAX = 8;

  private final NodeId self;
  private final Set<NodeId> heardSinceCheck = new HashSet<>();
  private Map<NodeId, Integer> silentChecks = new HashMap<>();

  NodeSilence(NodeId self) {
    this.self = self;
  }

  void onHeard(NodeId node) {
    heardSinceCheck.add(node);
  }

  /** Counts one check for these nodes, and forgets all others. */
  void check(Set<NodeId> nodes) {
    heardSinceCheck.add(self);
    var counted = new HashMap<NodeId, Integer>();
    nodes.forEach(
        node -> counted.put(node, heardSinceCheck.contains(node) ? 0 : checksOf(node) + 1));
    silentChecks = counted;
    heardSinceCheck.clear();
  }

  int checksOf(NodeId node) {
    return silentChecks.getOrDefault(node, 0);
  }

  long countHeard(Collection<NodeId> nodes) {
    return nodes.stream().filter(node -> checksOf(node) < CHECKS_MAX).count();
  }
}
