package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The answer to {@code GET /cluster}. Whatever a census did not hear counts against the cluster.
 *
 * @param underReplicatedShards not known to have all their replicas up and caught up
 * @param unservedShards not known to have an owner that is serving
 */
record ClusterHealth(List<Node> nodes, int shards, int underReplicatedShards, int unservedShards) {
  /**
   * @param up the node answered this census
   */
  record Node(String name, boolean up, String zone, String state, int replicas, long owned) {}

  static ClusterHealth of(
      Collection<Member> members, int shardCount, Map<NodeId, List<ReplicaReport>> heard) {
    var byShard = new HashMap<Integer, Map<NodeId, ReplicaReport>>();
    heard.forEach((node, reports) -> {
      for (ReplicaReport report : reports) {
        byShard.computeIfAbsent(report.record().shard(), _ -> new HashMap<>()).put(node, report);
      }
    });
    int whole = 0;
    int served = 0;
    for (int shard = 0; shard < shardCount; shard++) {
      Map<NodeId, ReplicaReport> reports = byShard.getOrDefault(shard, Map.of());
      served += anyCurrent(reports, ReplicaReport::serving) ? 1 : 0;
      whole += anyCurrent(reports, report -> isWhole(report, reports)) ? 1 : 0;
    }
    List<Node> nodes = members.stream().map(member -> describe(member, heard)).toList();
    return new ClusterHealth(nodes, shardCount, shardCount - whole, shardCount - served);
  }

  /** A deposed owner may not know it yet, so only reports on the newest record count. */
  private static boolean anyCurrent(
      Map<NodeId, ReplicaReport> reports, Predicate<ReplicaReport> test) {
    long newest = reports.values().stream().mapToLong(r -> r.record().version()).max().orElse(0);
    return reports.values().stream().anyMatch(r -> r.record().version() == newest && test.test(r));
  }

  /** The owner may not have noticed a voter's death or wiped disk yet, so each voter must agree. */
  private static boolean isWhole(ReplicaReport owners, Map<NodeId, ReplicaReport> reports) {
    ShardRecord record = owners.record();
    return owners.atFullStrength()
        && record.electors().stream()
            .map(reports::get)
            .allMatch(voters -> voters != null && voters.trusted());
  }

  private static Node describe(Member member, Map<NodeId, List<ReplicaReport>> heard) {
    List<ReplicaReport> reports = heard.getOrDefault(member.node(), List.of());
    return new Node(
        member.node().name(),
        heard.containsKey(member.node()),
        member.zone(),
        member.state().name().toLowerCase(Locale.ROOT),
        reports.size(),
        reports.stream().filter(ReplicaReport::serving).count());
  }
}
