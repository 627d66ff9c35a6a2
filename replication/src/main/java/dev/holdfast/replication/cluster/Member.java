package dev.holdfast.replication.cluster;

/** A registered node, as placement sees it. */
public record Member(ReplicaId replica, String zone, State state) {
  /** What the operator wants of a node. */
  public enum State {
    ACTIVE,
    /** Gives up its replicas, and takes no new ones. */
    DRAINING,
    /** Declared lost (D4): switched off for good, and refused if it returns. Never undone. */
    BARRED
  }

  public NodeId node() {
    return replica.node();
  }
}
