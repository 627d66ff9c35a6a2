package dev.holdfast.server.admin;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.placement.Replacements;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the voters with which shards go on once their loss is accepted (D4). */
final class Survivors {
  private final Survey survey;
  private final Roster roster;
  private final Replacements replacements;

  Survivors(Survey survey) {
    this.survey = survey;
    roster = survey.roster();
    var map = new ShardMap(survey.shardCount());
    survey.shards().forEach(shard -> map.learn(shard.record()));
    replacements = new Replacements(roster, map);
  }

  /**
   * The nodes with the best logs, and then available nodes. Learners count, and so does a copy that
   * a rebuild left out (R6). A seat that nobody can take stays with a barred node, and is repaired
   * when a node is added.
   *
   * @return empty if the nodes that are up would be no majority
   */
  Optional<List<ReplicaId>> votersFor(ShardHealth shard) {
    ShardMetadata record = shard.record();
    int size = record.voters().size();
    Stream<ReplicaId> living =
        Stream.concat(record.members().stream(), holdersOf(shard))
            .distinct()
            .filter(node -> shard.reports().containsKey(node) && !roster.isBarred(node))
            .sorted(Comparator.comparing((NodeId node) -> endOf(shard, node)).reversed())
            .map(node -> Objects.requireNonNull(roster.members().get(node)).replica());
    Stream<ReplicaId> barred =
        record.members().stream()
            .filter(roster::isBarred)
            .map(node -> Objects.requireNonNull(roster.members().get(node)))
            .map(Member::replica);
    var voters = new ArrayList<>(Stream.concat(living, barred).limit(size).toList());
    for (int seat = 0; seat < voters.size(); seat++) {
      NodeId holder = voters.get(seat).node();
      if (roster.isBarred(holder)) {
        var soFar = ShardMetadata.initial(record.shard(), voters);
        voters.set(
            seat,
            replacements.choose(soFar, holder, survey.up()::contains).orElse(voters.get(seat)));
      }
    }
    long up = voters.stream().filter(voter -> !roster.isBarred(voter.node())).count();
    return up > size / 2 ? Optional.of(voters) : Optional.empty();
  }

  private static Stream<NodeId> holdersOf(ShardHealth shard) {
    return shard.reports().keySet().stream()
        .filter(node -> endOf(shard, node).position() > 0)
        .sorted();
  }

  private static LogPoint endOf(ShardHealth shard, NodeId node) {
    return Objects.requireNonNull(shard.reports().get(node)).end();
  }
}
