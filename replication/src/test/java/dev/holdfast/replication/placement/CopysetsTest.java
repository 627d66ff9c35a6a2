package dev.holdfast.replication.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopysetsTest {
  @ParameterizedTest
  @CsvSource({
    "3,1,3",
    "4,1,3",
    "5,1,3",
    "5,1,5",
    "12,3,3",
    "16,4,3",
    "30,3,5",
    "300,3,3",
    "1000,5,5"
  })
  void replicasAndOwnersAreSpreadEvenly(int nodes, int zones, int replicas) {
    List<ShardMetadata> records = Copysets.place(Fleets.of(nodes, zones), 16 * nodes, replicas);

    assertThat(records.stream().map(ShardMetadata::shard))
        .containsExactlyElementsOf(IntStream.range(0, 16 * nodes).boxed().toList());
    assertThat(records).allSatisfy(record -> assertThat(record.members()).hasSize(replicas));
    assertEven(records.stream().flatMap(r -> r.members().stream()), nodes, 16 * replicas);
    assertEven(records.stream().map(r -> r.members().getFirst()), nodes, 16);
  }

  @ParameterizedTest
  @CsvSource({"30,3,3", "300,3,3", "1000,3,3", "1000,1,3", "300,5,5", "1000,3,5"})
  void eachNodeSharesShardsWithTenToThirtyOthers(int nodes, int zones, int replicas) {
    var neighbours =
        Fleets.neighbours(Copysets.place(Fleets.of(nodes, zones), 16 * nodes, replicas));

    assertThat(neighbours.getMin()).isGreaterThanOrEqualTo(10);
    assertThat(neighbours.getMax()).isLessThanOrEqualTo(30);
  }

  @ParameterizedTest
  @CsvSource({"4,3,3,1", "100,3,3,1", "100,7,3,1", "7,3,5,2", "100,5,5,1", "10,2,3,2"})
  void noZoneHoldsMoreOfAShardThanItMust(int nodes, int zones, int replicas, long mostInAZone) {
    List<Member> fleet = Fleets.of(nodes, zones);
    Map<NodeId, String> zoneOf = fleet.stream().collect(toMap(Member::node, Member::zone));

    for (ShardMetadata record : Copysets.place(fleet, 16 * nodes, replicas)) {
      var seats = record.members().stream().collect(groupingBy(zoneOf::get, counting()));
      assertThat(seats.values()).allMatch(count -> count <= mostInAZone);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3,4,1,3,1",
    "4,3,1,3,1",
    "4,4,2,3,1",
    "30,10,1,3,1",
    "6,4,3,5,1",
    "3,4,1,5,2",
    "2,6,1,3,2",
    "1,12,1,3,3"
  })
  void noMachineHoldsMoreOfAShardThanItMust(
      int machines, int nodesOnEach, int zones, int replicas, long mostOnAMachine) {
    List<Member> fleet = Fleets.onMachines(machines, nodesOnEach, zones);
    Map<NodeId, String> machineOf = fleet.stream().collect(toMap(Member::node, Member::machine));

    List<ShardMetadata> records = Copysets.place(fleet, 16 * fleet.size(), replicas);

    for (ShardMetadata record : records) {
      var seats = record.members().stream().collect(groupingBy(machineOf::get, counting()));
      assertThat(seats.values()).allMatch(count -> count <= mostOnAMachine);
    }
    List<Member> apart = fleet.stream().map(it -> it.on(it.node().name())).toList();
    double evenMax = mostOnANode(Copysets.place(apart, records.size(), replicas));
    assertThat(mostOnANode(records)).isLessThan(1.05 * evenMax);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void norDoesAHostWhoseGuestsEachPassForAMachine() {
    List<Member> fleet = Fleets.onMachines(3, 4, 1);
    Map<NodeId, String> hostOf = fleet.stream().collect(toMap(Member::node, Member::machine));
    List<Member> guests = fleet.stream().map(it -> it.on(it.node().name())).toList();

    assertThat(Copysets.place(guests, 192, 3))
        .as("the known bug is gone")
        .anyMatch(record -> record.members().stream().map(hostOf::get).distinct().count() < 3);
    Assumptions.abort("known bug: journal/bugs/virtual-machines-hide-their-host.md");
  }

  @Test
  void zonesThatShareOneMachineArePlacedAsIfTheyDidNot() {
    List<Member> apart = Fleets.of(12, 3);
    List<Member> together = apart.stream().map(it -> it.on("laptop")).toList();

    assertThat(Copysets.place(together, 192, 3)).isEqualTo(Copysets.place(apart, 192, 3));
  }

  @Test
  void theOrderOfTheNodesMakesNoDifference() {
    List<Member> fleet = Fleets.of(20, 3);

    assertThat(Copysets.place(fleet.reversed(), 100, 3)).isEqualTo(Copysets.place(fleet, 100, 3));
  }

  @Test
  void thereMayBeFewerShardsThanNodes() {
    assertThat(Copysets.place(Fleets.of(9, 3), 1, 3)).hasSize(1);
  }

  @Test
  void tooFewNodesAreRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> Copysets.place(Fleets.of(4, 1), 64, 5));
  }

  private static double mostOnANode(List<ShardMetadata> records) {
    Stream<NodeId> seats = records.stream().flatMap(record -> record.members().stream());
    return Collections.max(seats.collect(groupingBy(node -> node, counting())).values());
  }

  private static void assertEven(Stream<NodeId> seats, int nodes, double mean) {
    var counts = seats.collect(groupingBy(node -> node, counting()));
    assertThat(counts).hasSize(nodes);
    assertThat(counts.values())
        .allSatisfy(count -> assertThat((double) count).isBetween(0.85 * mean, 1.15 * mean));
  }
}
