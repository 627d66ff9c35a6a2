package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.placement.Crowding;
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
import java.util.stream.Stream;

/** The cluster as the balancer sees it in one round, with the moves it has proposed so far. */
final class Draft {
  private final Map<NodeId, Station> stations = new LinkedHashMap<>();
  private final Map<Integer, Integer> weights;
  private final Map<Integer, Integer> heats;
  private final Set<NodeId> onProbation;
  private final int grain;
  private final Set<Integer> moving = new HashSet<>();
  private final Map<Integer, List<ReplicaId>> proposedVoters = new HashMap<>();

  /**
   * R6: while a rebuild has left a shard shut, a node may be running without its volume. Whatever
   * it is given would vanish when the operator mounts that, so every replica stays where it is.
   */
  private boolean mayBeRebuiltAgain;

  /** One available node. */
  static final class Station {
    final Member member;
    final List<ShardMetadata> held = new ArrayList<>();
    final List<ShardMetadata> owned = new ArrayList<>();
    final Set<NodeId> neighbours = new HashSet<>();

    /** Replicas that it will have once the changes under way are done. */
    int seats;

    /** Replicas that it is still being sent. */
    int arriving;

    /** The weight of the shards that it owns. */
    int load;

    /** The heat of the shards that it owns. */
    int ownedHeat;

    /** The heat of the shards that it has a copy of, and so may come to own. */
    int heat;

    /** Its capacity, where that of a typical node is one. */
    final double size;

    Station(Member member, int typicalCapacity) {
      this.member = member;
      size = (double) member.capacity() / typicalCapacity;
    }

    boolean isHotWith(int shardsHeat) {
      return shardsHeat * Weights.WRITES_PER_WEIGHT
          >= member.capacity() * Weights.HOT_WRITES_PER_CORE;
    }
  }

  /**
   * @param weights of the busy shards, steadied by {@link Weights}
   * @param heats the same by their latest rates
   */
  Draft(
      ShardMap map,
      List<Member> available,
      Map<Integer, Integer> weights,
      Map<Integer, Integer> heats,
      Set<NodeId> onProbation) {
    this.heats = heats;
    this.weights = weights;
    this.onProbation = onProbation;
    grain = Grain.of(map.shardCount() / Math.max(1, available.size()));
    int typical = Member.typicalCapacity(available);
    available.forEach(member -> stations.put(member.node(), new Station(member, typical)));
    for (int shard = 0; shard < map.shardCount(); shard++) {
      ShardMetadata record = map.record(shard);
      mayBeRebuiltAgain |= record == null || record.provisional();
      if (record != null) {
        add(record);
      }
    }
  }

  Collection<Station> stations() {
    return stations.values();
  }

  /** The station of a voter of a {@linkplain #isMovable movable} shard. */
  Station stationOf(ReplicaId voter) {
    return Objects.requireNonNull(stations.get(voter.node()));
  }

  Optional<Station> ownerOf(ShardMetadata record) {
    return Optional.ofNullable(record.owner()).map(owner -> stations.get(owner.node()));
  }

  /** See {@link Grain}. */
  int grain() {
    return grain;
  }

  int weight(ShardMetadata record) {
    return 1 + (weights.getOrDefault(record.shard(), 1) - 1) * grain;
  }

  /** What a shard weighs beyond an idle one, as soon as its rate has risen. */
  int heat(ShardMetadata record) {
    return Math.max(weights.getOrDefault(record.shard(), 1), heats.getOrDefault(record.shard(), 1))
        - 1;
  }

  boolean hasHotShard() {
    return heats.values().stream().anyMatch(weight -> weight >= Weights.HOT_MIN);
  }

  boolean isMoving(ShardMetadata record) {
    return moving.contains(record.shard());
  }

  /** A shard that is short of a voter is left to repair, and one that is moving is left alone. */
  boolean isMovable(ShardMetadata record) {
    return record.owner() != null
        && !isMoving(record)
        && record.voters().stream().allMatch(voter -> stations.containsKey(voter.node()));
  }

  boolean takesMore(Station station) {
    return !onProbation.contains(station.member.node());
  }

  /** Whether {@code to} may have {@code from}'s seat, with no more {@link Crowding}. */
  boolean maySwap(ShardMetadata record, Station from, Station to) {
    return takesMore(to) && maySwapAsLastResort(record, from, to);
  }

  /** The same, even if {@code to} is on probation. */
  boolean maySwapAsLastResort(ShardMetadata record, Station from, Station to) {
    return !mayBeRebuiltAgain
        && staying(record, from).noneMatch(to::equals)
        && crowdsNoMore(record, from, to);
  }

  /** The other voters that are available. */
  Stream<Station> staying(ShardMetadata record, Station leaving) {
    return votersOf(record).stream()
        .map(voter -> stations.get(voter.node()))
        .filter(s -> s != null && !s.equals(leaving));
  }

  /** Notes a move, and returns a proposal that includes the shard's earlier ones of this round. */
  Message.Move swap(ShardMetadata record, Station from, Station to) {
    markMoving(record);
    staying(record, from).forEach(other -> to.neighbours.add(other.member.node()));
    from.seats--;
    to.seats++;
    to.arriving++;
    from.heat -= heat(record);
    to.heat += heat(record);
    List<ReplicaId> voters =
        votersOf(record).stream()
            .map(voter -> voter.node().equals(from.member.node()) ? to.member.replica() : voter)
            .toList();
    proposedVoters.put(record.shard(), voters);
    return new Message.Move(record, voters);
  }

  /** Notes a handover, and returns its proposal. */
  Message.HandOver handOver(ShardMetadata record, Station from, Station to) {
    markMoving(record);
    from.load -= weight(record);
    to.load += weight(record);
    from.ownedHeat -= heat(record);
    to.ownedHeat += heat(record);
    return new Message.HandOver(record, to.member.node());
  }

  /** The nodes of the copies that would stay. */
  List<Member> beside(ShardMetadata record, Station leaving) {
    var beside = new ArrayList<Member>();
    for (ReplicaId voter : votersOf(record)) {
      Station station = stations.get(voter.node());
      if (station != null && !station.equals(leaving)) {
        beside.add(station.member);
      }
    }
    return beside;
  }

  private boolean crowdsNoMore(ShardMetadata record, Station from, Station to) {
    List<Member> beside = beside(record, from);
    return !Crowding.of(from.member, beside).isLessThan(Crowding.of(to.member, beside));
  }

  private List<ReplicaId> votersOf(ShardMetadata record) {
    return proposedVoters.getOrDefault(record.shard(), record.voters());
  }

  private void markMoving(ShardMetadata record) {
    moving.add(record.shard());
  }

  private void add(ShardMetadata record) {
    if (record.isChanging()) {
      markMoving(record);
    }
    List<ReplicaId> eventual =
        record.planned().isEmpty() ? record.electorates().getLast() : record.planned();
    for (ReplicaId seat : eventual) {
      Station station = stations.get(seat.node());
      if (station != null) {
        station.held.add(record);
        station.seats++;
        station.heat += heat(record);
        station.arriving += record.voters().contains(seat) ? 0 : 1;
        eventual.forEach(other -> station.neighbours.add(other.node()));
      }
    }
    Peer owner = record.owner();
    Station station = owner == null ? null : stations.get(owner.node());
    if (station != null) {
      station.owned.add(record);
      station.load += weight(record);
      station.ownedHeat += heat(record);
    }
  }
}
