package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /shards/N}.
 *
 * @param lossEpoch the last epoch that began with an accepted loss (D4), or 0
 * @param owner of the newest epoch, whether or not it is serving
 * @param trouble null at full strength
 */
public record ShardDetail(
    int shard,
    long epoch,
    long lossEpoch,
    @Nullable String owner,
    List<Replica> replicas,
    ClusterHealth.@Nullable Trouble trouble) {
  /** In place of the trust of a copy whose node did not answer. */
  public static final String SILENT = "silent";

  /**
   * One node's copy. The nodes answer at slightly different moments, so a busy log's ends differ.
   *
   * @param role owner, follower or learner
   * @param trust trusted, unproven or lost (D2, D3); or silent, and then the rest is 0
   */
  public record Replica(
      String node, String role, String trust, long lastEpoch, long lastPosition) {}

  static ShardDetail of(ShardHealth shard) {
    ShardMetadata record = shard.record();
    Peer owner = record.owner();
    var replicas = new ArrayList<Replica>();
    for (NodeId node : record.members()) {
      String role = record.electors().contains(node) ? "follower" : "learner";
      ReplicaReport report = shard.reports().get(node);
      LogPoint end = report == null ? LogPoint.ORIGIN : report.end();
      replicas.add(
          new Replica(
              node.name(),
              owner != null && owner.node().equals(node) ? "owner" : role,
              report == null ? SILENT : ClusterHealth.word(report.trust()),
              end.epoch(),
              end.position()));
    }
    return new ShardDetail(
        record.shard(),
        record.epoch(),
        record.lossEpoch(),
        owner == null ? null : owner.node().name(),
        replicas,
        shard
            .diagnose()
            .map(it -> ClusterHealth.describe(it, List.of(record.shard())))
            .orElse(null));
  }
}
