package dev.holdfast.replication.placement;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

final class Fleets {
  private Fleets() {}

  static List<Member> of(int nodes, int zones) {
    return IntStream.range(0, nodes).mapToObj(i -> member("n" + i, "z" + i % zones)).toList();
  }

  /** Each machine lies in one zone. */
  static List<Member> onMachines(int machines, int nodesOnEach, int zones) {
    return IntStream.range(0, machines * nodesOnEach)
        .mapToObj(i -> member("n" + i, "z" + i / nodesOnEach % zones).on("m" + i / nodesOnEach))
        .toList();
  }

  static Member member(String name, String zone) {
    return new Member(new ReplicaId(new NodeId(name), 7), zone, Member.State.ACTIVE);
  }

  /** With how many others each node shares a shard. */
  static IntSummaryStatistics neighbours(List<ShardMetadata> records) {
    Map<NodeId, Set<NodeId>> shared = new HashMap<>();
    for (ShardMetadata record : records) {
      for (NodeId node : record.members()) {
        shared.computeIfAbsent(node, _ -> new HashSet<>()).addAll(record.members());
      }
    }
    return shared.values().stream().mapToInt(nodes -> nodes.size() - 1).summaryStatistics();
  }
}
