package dev.holdfast.replication.upkeep;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The cluster as the balancer sees it in one round, with the moves it has proposed so far. */
final class Layout {
  private final Map<NodeId, Station> stations = new LinkedHashMap<>();
  private final Map<Integer, Integer> weights;
  private final Set<Integer> moving = new HashSet<>();

  /** One available node. */
  static final class Station {
    final Member member;
    final List<ShardRecord> held = new ArrayList<>();
    final List<ShardRecord> owned = new ArrayList<>();
    final Set<NodeId> neighbours = new HashSet<>();

    /** Replicas that it will have once the changes under way are done. */
    int seats;

    /** Replicas that it is still being sent. */
    int arriving;

    /** The weight of the shards that it owns. */
    int load;

    Station(Member member) {
      this.member = member;
    }
  }

  Layout(ShardMap map, List<Member> available, Map<Integer, Integer> weights) {
    this.weights = weights;
    available.forEach(member -> stations.put(member.node(), new Station(member)));
    for (int shard = 0; shard < map.shardCount(); shard++) {
      ShardRecord record = map.record(shard);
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

  int weight(ShardRecord record) {
    return weights.getOrDefault(record.shard(), 1);
  }

  /** A shard that is short of a voter is left to repair, and one that is moving is left alone. */
  boolean isMovable(ShardRecord record) {
    return record.owner() != null
        && !moving.contains(record.shard())
        && record.voters().stream().allMatch(voter -> stations.containsKey(voter.node()));
  }

  void markMoving(ShardRecord record) {
    moving.add(record.shard());
  }

  private void add(ShardRecord record) {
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
        station.arriving += record.voters().contains(seat) ? 0 : 1;
        eventual.forEach(other -> station.neighbours.add(other.node()));
      }
    }
    Peer owner = record.owner();
    Station station = owner == null ? null : stations.get(owner.node());
    if (station != null) {
      station.owned.add(record);
      station.load += weight(record);
    }
  }
}
