package dev.holdfast.replication;

/** Something that happened to this node's replica of a shard, for logs and metrics. */
public record ReplicaEvent(Kind kind, int shard, long epoch) {
  /** What happened. */
  public enum Kind {
    OWNER_DOUBTED,
    CLAIMED,
    CLAIM_ABANDONED,
    SERVING,
    FENCED,
    EVACUATING,
    HANDING_OVER,
    TAIL_CUT,
    STARTED_UNPROVEN,
    STARTED_LOST,
    TRUSTED,
    SNAPSHOT_STARTED,
    SNAPSHOT_INSTALLED,
    REPLICAS_CHANGED,
    COPY_DROPPED
  }
}
