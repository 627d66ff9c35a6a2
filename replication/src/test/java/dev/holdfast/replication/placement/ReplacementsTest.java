package dev.holdfast.replication.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacementsTest {
  private static final NodeId LOST = new NodeId("n0");

  @Test
  void ownersThatChooseApartSpreadALostNodesShardsWithinItsZone() {
    List<Member> fleet = Fleets.of(300, 3);
    Roster roster = Roster.of(fleet);
    List<ShardMetadata> records = new ArrayList<>(Copysets.place(fleet, 4_800, 3));
    ShardMap map = mapOf(records);

    var newcomers = new ArrayList<NodeId>();
    for (ShardMetadata record : List.copyOf(records)) {
      if (record.members().contains(LOST)) {
        ReplicaId newcomer =
            new Replacements(roster, map).choose(record, LOST, n -> !n.equals(LOST)).orElseThrow();
        newcomers.add(newcomer.node());
        var voters = record.voters().stream().map(v -> v.node().equals(LOST) ? newcomer : v);
        records.set(record.shard(), ShardMetadata.initial(record.shard(), voters.toList()));
      }
    }

    assertThat(newcomers).allMatch(node -> roster.members().get(node).zone().equals("z0"));
    assertThat(newcomers.stream().collect(groupingBy(node -> node, counting())).values())
        .allMatch(count -> count <= newcomers.size() / 4);
    assertThat(Fleets.neighbours(records).getMax()).isLessThanOrEqualTo(30);
  }

  @Test
  void aLostNodesSeatsGoToAMachineThatHasNoOtherCopy() {
    List<Member> fleet = Fleets.onMachines(3, 4, 1);
    Roster roster = Roster.of(fleet);
    List<ShardMetadata> records = Copysets.place(fleet, 192, 3);
    var replacements = new Replacements(roster, mapOf(records));

    assertThat(records.stream().filter(record -> record.members().contains(LOST)))
        .map(record -> replacements.choose(record, LOST, n -> !n.equals(LOST)).orElseThrow())
        .map(newcomer -> roster.members().get(newcomer.node()).machine())
        .containsOnly("m0");
  }

  @Test
  void anotherZoneCountsForMoreThanAnotherMachine() {
    var fleet = new ArrayList<>(Fleets.onMachines(3, 1, 1));
    List<ShardMetadata> records = Copysets.place(fleet, 1, 3);
    Member inAnotherZone = Fleets.member("far", "z1").on("m1");
    fleet.addAll(List.of(inAnotherZone, Fleets.member("near", "z0").on("m3")));

    var replacements = new Replacements(Roster.of(fleet), mapOf(records));

    assertThat(replacements.choose(records.getFirst(), LOST, _ -> true))
        .contains(inAnotherZone.replica());
  }

  @Test
  void anEmptyNodeIsPreferredToOverloadedOnes() {
    var fleet = new ArrayList<>(Fleets.of(4, 1));
    List<ShardMetadata> records = Copysets.place(fleet, 64, 3);
    Member empty = Fleets.member("empty", "z0");
    fleet.add(empty);
    ShardMetadata record = records.getFirst();

    var replacements = new Replacements(Roster.of(fleet), mapOf(records));

    assertThat(replacements.choose(record, record.members().getLast(), _ -> true))
        .contains(empty.replica());
  }

  @Test
  void drainingBarredAndAbsentNodesAreNeverChosen() {
    var fleet = new ArrayList<>(Fleets.of(3, 1));
    List<ShardMetadata> records = Copysets.place(fleet, 4, 3);
    fleet.add(new Member(new ReplicaId(new NodeId("draining"), 1), "z1", Member.State.DRAINING));
    fleet.add(new Member(new ReplicaId(new NodeId("barred"), 1), "z1", Member.State.BARRED));
    fleet.add(Fleets.member("absent", "z1"));

    var replacements = new Replacements(Roster.of(fleet), mapOf(records));

    assertThat(replacements.choose(records.getFirst(), LOST, n -> !n.name().equals("absent")))
        .isEmpty();
  }

  private static ShardMap mapOf(List<ShardMetadata> records) {
    var map = new ShardMap(records.size());
    records.forEach(map::learn);
    return map;
  }
}
