package dev.holdfast.simulator.check;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.simulator.world.Cluster;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Judges placement by counting zones and machines, and so not by the balancer's own measure. */
public final class Spread {
  private Spread() {}

  /** Whether no follower's move would give a shard another zone, or as many and another machine. */
  public static boolean isWidest(Cluster cluster) {
    List<Member> available = cluster.coordinator().roster().available();
    return cluster.coordinator().records().stream().noneMatch(it -> canWiden(it, available));
  }

  private static boolean canWiden(ShardMetadata record, List<Member> available) {
    List<Member> voters =
        available.stream().filter(it -> record.members().contains(it.node())).toList();
    return voters.stream()
        .filter(from -> record.owner() == null || !record.owner().node().equals(from.node()))
        .flatMap(from -> available.stream().map(to -> swap(voters, from, to)))
        .anyMatch(moved -> isWider(moved, voters));
  }

  private static List<Member> swap(List<Member> voters, Member from, Member to) {
    return Stream.concat(voters.stream().filter(it -> !it.equals(from)), Stream.of(to)).toList();
  }

  private static boolean isWider(List<Member> moved, List<Member> voters) {
    return count(moved, Member::zone) > count(voters, Member::zone)
        || (zonesOf(moved).equals(zonesOf(voters))
            && count(moved, Member::machine) > count(voters, Member::machine));
  }

  private static List<String> zonesOf(List<Member> members) {
    return members.stream().map(Member::zone).sorted().toList();
  }

  private static long count(List<Member> members, Function<Member, String> place) {
    return members.stream().map(place).distinct().count();
  }
}
