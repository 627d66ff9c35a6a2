package dev.holdfast.replication.placement;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses who takes a voter's place. Making one reads the whole map, so a batch of choices should
 * share it; each choice counts towards the next one's loads.
 */
public final class Replacements {
  /** A node this far above the mean load is passed over, even at the price of a new link. */
  private static final double LOAD_TOLERANCE = 1.1;

  private final Roster roster;
  private final ShardMap map;
  private final Map<NodeId, Integer> loads = new HashMap<>();
  private final Map<NodeId, Set<NodeId>> neighbours = new HashMap<>();

  public Replacements(Roster roster, ShardMap map) {
    this.roster = roster;
    this.map = map;
    for (int shard = 0; shard < map.shardCount(); shard++) {
      ShardMetadata record = map.record(shard);
      if (record != null) {
        record.members().forEach(node -> loads.merge(node, 1, Integer::sum));
      }
    }
  }

  /**
   * The best node to take {@code leaving}'s seat: first for the least {@link Crowding}, then for
   * not being overloaded, and then for needing the fewest new links.
   *
   * @param available whether a node is believed to be up
   * @return empty if every active, available node already has a seat
   */
  public Optional<ReplicaId> choose(
      ShardMetadata record, NodeId leaving, Predicate<NodeId> available) {
    List<NodeId> electors = record.electors();
    List<NodeId> staying = electors.stream().filter(node -> !node.equals(leaving)).toList();
    List<Member> beside =
        staying.stream().map(roster.members()::get).filter(Objects::nonNull).toList();
    List<Member> active =
        roster.members().values().stream()
            .filter(member -> member.state() == Member.State.ACTIVE)
            .filter(member -> available.test(member.node()))
            .toList();
    double loadMax = LOAD_TOLERANCE * active.stream().mapToDouble(this::load).average().orElse(0);
    Optional<Member> chosen =
        active.stream()
            .filter(member -> !electors.contains(member.node()))
            .min(
                Comparator.comparing((Member member) -> Crowding.of(member, beside))
                    .thenComparingDouble(member -> Math.max(load(member), loadMax))
                    .thenComparingLong(member -> strangersTo(member, staying))
                    .thenComparingLong(member -> lot(record.shard(), member)));
    chosen.ifPresent(member -> seat(member.node(), staying));
    return chosen.map(Member::replica);
  }

  private void seat(NodeId node, List<NodeId> beside) {
    loads.merge(node, 1, Integer::sum);
    beside.forEach(other -> neighboursOf(other).add(node));
  }

  private double load(Member member) {
    return (double) loads.getOrDefault(member.node(), 0) / member.capacity();
  }

  private long strangersTo(Member member, List<NodeId> nodes) {
    return nodes.stream().filter(node -> !neighboursOf(node).contains(member.node())).count();
  }

  /** Found only for the few nodes that are asked about, as this runs on a loop that serves. */
  private Set<NodeId> neighboursOf(NodeId node) {
    return neighbours.computeIfAbsent(node, this::findNeighbours);
  }

  private Set<NodeId> findNeighbours(NodeId node) {
    var found = new HashSet<NodeId>();
    for (int shard = 0; shard < map.shardCount(); shard++) {
      ShardMetadata record = map.record(shard);
      List<NodeId> members = record == null ? List.of() : record.members();
      if (members.contains(node)) {
        found.addAll(members);
      }
    }
    return found;
  }

  /** Owners choose at the same moment from the same map; without this they would all pick one. */
  private static long lot(int shard, Member member) {
    long mixed = (shard * 0x9E3779B97F4A7C15L) ^ member.node().name().hashCode();
    mixed = (mixed ^ (mixed >>> 31)) * 0xBF58476D1CE4E5B9L;
    return (mixed ^ (mixed >>> 29)) * 0x94D049BB133111EBL;
  }
}
