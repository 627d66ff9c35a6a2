package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one round of a {@link Census} found.
 *
 * @param up the nodes that answered
 * @param takingClients those of them that are neither starting nor stopping
 * @param shards those of which any record is known, in order
 */
record Survey(
    Roster roster,
    Set<NodeId> up,
    Set<NodeId> takingClients,
    int shardCount,
    List<ShardHealth> shards) {
  /** {@code known} has the asker's record of each shard, from before it asked. */
  static Survey of(
      List<Member> members, List<@Nullable ShardMetadata> known, Map<NodeId, Census.Report> heard) {
    var byShard = new HashMap<Integer, Map<NodeId, ReplicaReport>>();
    var takingClients = new HashSet<NodeId>();
    heard.forEach((node, answer) -> {
      if (answer.takesClients()) {
        takingClients.add(node);
      }
      for (ReplicaReport report : answer.replicas()) {
        byShard.computeIfAbsent(report.record().shard(), _ -> new HashMap<>()).put(node, report);
      }
    });
    var roster = Roster.of(members);
    var shards = new ArrayList<ShardHealth>();
    for (int shard = 0; shard < known.size(); shard++) {
      Map<NodeId, ReplicaReport> reports = byShard.getOrDefault(shard, Map.of());
      Stream.concat(
              reports.values().stream().map(ReplicaReport::record), Stream.of(known.get(shard)))
          .filter(Objects::nonNull)
          .max(Comparator.comparingLong(ShardMetadata::version))
          .ifPresent(
              newest -> shards.add(new ShardHealth(newest, reports, heard.keySet(), roster)));
    }
    return new Survey(roster, heard.keySet(), takingClients, known.size(), shards);
  }

  /** The nodes that can be given replicas now. */
  List<Member> available() {
    return roster.available().stream().filter(member -> up.contains(member.node())).toList();
  }
}
