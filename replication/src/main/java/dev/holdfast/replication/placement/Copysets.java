package dev.holdfast.replication.placement;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Places a new cluster's shards on a small number of replica sets that span zones and machines.
 *
 * <p>Few sets bound each node's links and heartbeats, and make it unlikely that a handful of dead
 * nodes is some shard's majority. More than one set for each node spreads the repair of a lost one.
 */
public final class Copysets {
  /** How many others a typical node shares shards with, where the cluster has that many. */
  private static final int NEIGHBOURS = 16;

  private final List<Host> hosts = new ArrayList<>();
  private final int replicas;
  private final int seatsPerZoneMax;

  /** How many typical hosts there would have to be, to do as much as these. */
  private final int size;

  /** A zone or a machine. */
  private static final class Domain {
    int hosts;
    int capacity;
    int seats;

    void add(Member member) {
      hosts++;
      capacity += member.capacity();
    }

    double seatsPerCore() {
      return (double) seats / capacity;
    }
  }

  private static final class Host {
    final int index;
    final Member member;
    final Domain zone;
    final Domain machine;
    final BitSet neighbours = new BitSet();
    int sets;
    int shards;
    int owned;

    Host(int index, Member member, Domain zone, Domain machine) {
      this.index = index;
      this.member = member;
      this.zone = zone;
      this.machine = machine;
    }

    double perCore(int count) {
      return (double) count / member.capacity();
    }
  }

  private Copysets(Collection<Member> members, int replicas) {
    this.replicas = replicas;
    var zones = new HashMap<String, Domain>();
    var machines = new HashMap<String, Domain>();
    for (Member member : members.stream().sorted(Comparator.comparing(Member::node)).toList()) {
      Domain zone = zones.computeIfAbsent(member.zone(), _ -> new Domain());
      Domain machine = machines.computeIfAbsent(member.machine(), _ -> new Domain());
      zone.add(member);
      machine.add(member);
      hosts.add(new Host(hosts.size(), member, zone, machine));
    }
    seatsPerZoneMax = leastSeatsPerZone(zones.values(), replicas);
    int capacity = members.stream().mapToInt(Member::capacity).sum();
    size = Math.ceilDiv(capacity, Member.typicalCapacity(members));
  }

  /** Every shard's first record, in order. Its first voter is the preferred owner. */
  public static List<ShardMetadata> place(
      Collection<Member> members, int shardCount, int replicas) {
    if (members.size() < replicas) {
      throw new IllegalArgumentException(
          replicas + " replicas need as many nodes, but there are " + members.size());
    }
    return new Copysets(members, replicas).place(shardCount);
  }

  private List<ShardMetadata> place(int shardCount) {
    int setsPerHost = NEIGHBOURS / (replicas - 1);
    int setCount = Math.min(shardCount, Math.ceilDiv(size * setsPerHost, replicas));
    var records = new ArrayList<ShardMetadata>(shardCount);
    // Neighbouring shards share a set, which is what lets a page of the map compress.
    for (int set = 1; set <= setCount; set++) {
      int end = (int) ((long) set * shardCount / setCount);
      List<Host> copyset = nextCopyset(end - records.size());
      while (records.size() < end) {
        records.add(ShardMetadata.initial(records.size(), votersOfNextShard(copyset)));
      }
    }
    return records;
  }

  private List<Host> nextCopyset(int shards) {
    var chosen = new ArrayList<Host>();
    // Machines are an order and not a bound, as the zones' bound may leave no other machine.
    Comparator<Host> best =
        Comparator.<Host>comparingInt(host -> onMachineOf(host, chosen))
            .thenComparingDouble(host -> host.perCore(host.sets))
            .thenComparingInt(host -> inZoneOf(host, chosen))
            .thenComparingDouble(host -> host.zone.seatsPerCore())
            .thenComparingDouble(host -> host.machine.seatsPerCore())
            .thenComparingInt(host -> neighboursAmong(host, chosen))
            // The last to be chosen in a round have no choice, so the lonely go first.
            .thenComparingInt(host -> host.neighbours.cardinality())
            .thenComparingInt(host -> host.shards);
    while (chosen.size() < replicas) {
      chosen.add(
          hosts.stream()
              .filter(host -> !chosen.contains(host) && inZoneOf(host, chosen) < seatsPerZoneMax)
              .min(best)
              .orElseThrow());
    }
    for (Host host : chosen) {
      host.sets++;
      host.zone.seats++;
      host.machine.seats++;
      host.shards += shards;
      chosen.forEach(other -> host.neighbours.set(other.index));
    }
    return chosen;
  }

  private static List<ReplicaId> votersOfNextShard(List<Host> copyset) {
    Host owner =
        Collections.min(copyset, Comparator.comparingDouble(host -> host.perCore(host.owned)));
    owner.owned++;
    var voters = new ArrayList<>(copyset);
    // Rotating varies the second choice too, so a dead owner's shards do not all go to one node.
    Collections.rotate(voters, -voters.indexOf(owner));
    Collections.rotate(voters.subList(1, voters.size()), owner.owned);
    return voters.stream().map(host -> host.member.replica()).toList();
  }

  private static int inZoneOf(Host host, List<Host> others) {
    int count = 0;
    for (Host other : others) {
      count += other.zone == host.zone ? 1 : 0;
    }
    return count;
  }

  private static int onMachineOf(Host host, List<Host> others) {
    int count = 0;
    for (Host other : others) {
      count += other.machine == host.machine ? 1 : 0;
    }
    return count;
  }

  private static int neighboursAmong(Host host, List<Host> others) {
    int count = 0;
    for (Host other : others) {
      count += host.neighbours.get(other.index) ? 1 : 0;
    }
    return count;
  }

  /** The widest spread that these zones allow. It outranks an even load. */
  private static int leastSeatsPerZone(Collection<Domain> zones, int replicas) {
    return IntStream.rangeClosed(1, replicas)
        .filter(each -> zones.stream().mapToInt(z -> Math.min(z.hosts, each)).sum() >= replicas)
        .findFirst()
        .orElseThrow();
  }
}
