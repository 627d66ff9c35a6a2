package dev.holdfast.replication;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import java.util.List;

/**
 * One replica's view of its shard, for operators.
 *
 * @param serving this node owns the shard, and its barrier is committed
 * @param inSync if serving, the voters that are up, trusted and close behind; otherwise empty
 * @param hearsOwner this node follows, and the owner's heartbeats say that it is in charge
 */
public record ShardStatus(
    ShardMetadata record,
    Trust trust,
    LogPoint end,
    long committed,
    boolean serving,
    List<NodeId> inSync,
    boolean hearsOwner) {

  public boolean isAtFullStrength() {
    return serving && !record.isChanging() && inSync.size() == record.voters().size();
  }
}
