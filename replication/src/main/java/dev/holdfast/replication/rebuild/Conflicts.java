package dev.holdfast.replication.rebuild;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where the disks contradict each other, in words for an operator. A rebuild would overwrite the
 * evidence, so it does not begin until the operator has settled each.
 */
final class Conflicts {
  private final Map<NodeId, DiskReport> reports = new TreeMap<>();
  private final Map<Integer, ShardMetadata> newest = new TreeMap<>();
  private final Map<ShardMetadata, List<NodeId>> holders = new LinkedHashMap<>();

  Conflicts(Collection<DiskReport> reports, Collection<ShardMetadata> newest) {
    reports.forEach(report -> this.reports.put(report.self().node(), report));
    newest.forEach(record -> this.newest.put(record.shard(), record));
    this.reports.forEach((node, report) -> {
      for (ShardMetadata record : report.remembered().records()) {
        holders.computeIfAbsent(record, _ -> new ArrayList<>()).add(node);
      }
    });
  }

  /** R8: a node that was given up has reported, with a disk that some shard still counts on. */
  Optional<String> barredHolders(Predicate<NodeId> isBarred) {
    List<NodeId> holders =
        reports.values().stream()
            .map(report -> report.self().replica())
            .filter(disk -> isBarred.test(disk.node()))
            .filter(disk ->
                newest.values().stream().flatMap(ShardMetadata::seats).anyMatch(disk::equals))
            .map(ReplicaId::node)
            .toList();
    return holders.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s had been declared lost, but reported copies that shards still count on. Name them with --found to take them back, or stop them"
                .formatted(holders));
  }

  /**
   * R7: most of a shard's disks are not those that some roster has for their nodes. With fewer, one
   * of the others would have the record that replaced them.
   */
  Optional<String> replacedDisks(Predicate<ReplicaId> isInDoubt) {
    Map<Long, Set<NodeId>> disputed = disputedByGeneration();
    for (ShardMetadata record : newest.values()) {
      Set<NodeId> nodes = disputed.getOrDefault(Generation.numberOf(record.epoch()), Set.of());
      for (List<ReplicaId> voters : record.electorates()) {
        List<NodeId> replaced =
            voters.stream()
                .filter(isInDoubt)
                .map(ReplicaId::node)
                .filter(nodes::contains)
                .sorted()
                .toList();
        if (replaced.size() > voters.size() / 2) {
          return Optional.of(
              "other nodes remember other disks for %s, which may have later writes to shard %d. Give those nodes their latest disks, or empty folders if those are gone. If they do have their latest disks, name them with --found"
                  .formatted(replaced, record.shard()));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * D7: nodes that ran under a rolled-back coordinator began a second history of a shard. If both
   * have the same voters, T3 finds the best log. If not, the higher epoch may name the wrong ones.
   */
  Optional<String> twoHistories() {
    return rememberedRecords()
        .filter(this::hasParted)
        .findFirst()
        .map(parted ->
            "shard %d has two histories, one on %s and one on %s, because nodes ran under a coordinator whose data had gone back in time. Move the data folders of one side away, and keep them"
                .formatted(
                    parted.shard(),
                    rememberedRecords()
                        .filter(it -> it.shard() == parted.shard() && hasParted(it))
                        .flatMap(it -> holdersOf(it).stream())
                        .sorted()
                        .toList(),
                    holdersOf(newestOf(parted))));
  }

  /**
   * D7: a second history can pass the first in every number. To a voter that it leaves out, that
   * looks like being replaced while it was away. But only old disks can have begun one.
   */
  Optional<String> unawareVoters(Predicate<NodeId> isVouchedFor) {
    return rememberedRecords()
        .filter(this::hasUnawareVoter)
        .filter(record -> !holdersOf(newestOf(record)).stream().allMatch(isVouchedFor))
        .findFirst()
        .map(record ->
            "shard %d may have two histories, one on %s and one on %s, which gives the other's copies up. If the coordinator and any of those disks were put back to old copies, move the data folders of one side away, and keep them. If not, a node was only replaced while it was away: name every node that has its latest disk with --found"
                .formatted(record.shard(), holdersOf(record), holdersOf(newestOf(record))));
  }

  /**
   * A roster speaks only of its own generation. One from after a rebuild has the folders that stood
   * in for missing volumes, and those took over no seat in the shards that stayed shut.
   */
  private Map<Long, Set<NodeId>> disputedByGeneration() {
    var disputed = new HashMap<Long, Set<NodeId>>();
    for (DiskReport witness : reports.values()) {
      long generation = Generation.numberOf(witness.remembered().lastRun());
      for (Member known : witness.remembered().members()) {
        DiskReport report = reports.get(known.node());
        if (report != null && !report.self().replica().equals(known.replica())) {
          disputed.computeIfAbsent(generation, _ -> new HashSet<>()).add(known.node());
        }
      }
    }
    return disputed;
  }

  private boolean hasParted(ShardMetadata record) {
    ShardMetadata latest = newestOf(record);
    return record.isOfGenerationOf(latest)
        && !latest.mayFollow(record)
        && !record.voters().equals(latest.voters());
  }

  /**
   * Whether the newest record leaves out a voter of this one, which remembers nothing later. One
   * that has heard of no owner holds nothing, since a record reaches the disk before its entries
   * (R1).
   */
  private boolean hasUnawareVoter(ShardMetadata record) {
    ShardMetadata latest = newestOf(record);
    List<ReplicaId> voters = record.electorates().getLast();
    return record.epoch() > 0
        && record.isOfGenerationOf(latest)
        && holdersOf(record).stream()
            .filter(node -> !latest.members().contains(node))
            .map(node -> Objects.requireNonNull(reports.get(node)).self().replica())
            .anyMatch(voters::contains);
  }

  private Stream<ShardMetadata> rememberedRecords() {
    return holders.keySet().stream();
  }

  private List<NodeId> holdersOf(ShardMetadata record) {
    return Objects.requireNonNull(holders.get(record));
  }

  private ShardMetadata newestOf(ShardMetadata record) {
    return Objects.requireNonNull(newest.get(record.shard()));
  }
}
