package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Watcher;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Machine;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that is cut off sends its clients elsewhere, and no other trouble makes one do so. */
class CutOffStoriesTest extends Stories {
  @Test
  void aVoterThatIsCutOffSendsItsWatchersAwayAndTakesThemBackOnceItHeals() {
    givenReplicas(3);
    cutOffAndHeal(c);
  }

  @Test
  void soDoesAnOwner() {
    givenReplicas(3);
    cutOffAndHeal(a);
  }

  @Test
  void soDoesANodeWithNoReplicaWhichGetsNoHeartbeats() {
    givenReplicasAndSpares(3, 1);
    cutOffAndHeal(d);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "0,3", "0,4", "1,2", "1,3", "1,4", "2,3", "2,4", "3,4"})
  void soDoAnyTwoNodesOfFiveThatHearOnlyEachOther(int first, int second) {
    givenManyShardsOnFiveNodes();
    Machine[] pair = {machines().get(first), machines().get(second)};

    partition(pair);
    pass(seconds(5));

    assertThat(everCutOff()).containsExactly(pair);
  }

  /** With three shards, some nodes share none with some others, as when copysets span zones. */
  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "0,3", "0,4", "1,2", "1,3", "1,4", "2,3", "2,4", "3,4"})
  void evenIfTheyShareShardsWithOnlySomeOfTheOthers(int first, int second) {
    shards = 3;
    givenNodes(5, 3, 0);
    pass(seconds(5));
    Machine[] pair = {machines().get(first), machines().get(second)};

    partition(pair);
    pass(seconds(5));

    assertThat(everCutOff()).containsExactly(pair);
  }

  @Test
  @KnownBug("neither-half-fails-its-probes")
  void soDoesOneHalfOfAnEvenSplit() {
    shards = 20;
    givenNodes(4, 3, 0);
    pass(seconds(5));

    partition(a, b);
    pass(seconds(5));

    assertThat(everCutOff()).hasSize(2);
  }

  @Test
  void shardsWithoutAMajorityCutNobodyOff() {
    givenManyShardsOnFiveNodes();

    d.kill();
    e.kill();
    pass(seconds(10));

    assertThat(IntStream.range(0, shards))
        .anyMatch(shard ->
            world
                .cluster
                .coordinator()
                .record(shard)
                .electors()
                .containsAll(List.of(d.id(), e.id())));
    assertThat(everCutOff()).isEmpty();
  }

  @Test
  void norDoesADeadOwnerThatCannotBeReplacedForWantOfTheCoordinator() {
    givenReplicasAndSpares(3, 1);
    Watcher watcher = watching(d);

    loseCoordinator(a, b, c, d);
    a.kill();
    pass(seconds(20));

    assertThat(everCutOff()).isEmpty();
    assertThat(watcher.version()).isZero();
    itEndsWell();
  }

  @Test
  void norDoesOneBadLinkOrTheNodesOwnPause() {
    givenReplicas(3);
    world.cluster.network().cut(a.id(), c.id(), Cut.DROPS);
    world.cluster.network().cut(c.id(), a.id(), Cut.DROPS);
    pass(seconds(5));
    healLinks();

    b.pause();
    pass(seconds(10));
    b.resume();
    pass(seconds(5));

    assertThat(everCutOff()).isEmpty();
  }

  @Test
  void aSurvivorIsNotCutOffFromNodesThatAreDeclaredLost() {
    omniscient = false; // The oracle does not forgive a loss.
    givenReplicas(3);
    List.of(a, b).forEach(Machine::destroy);
    pass(seconds(5));
    assertThat(c.node().orElseThrow().isCutOff()).isTrue();

    List.of(a, b)
        .forEach(lost -> world.cluster.coordinator().setState(lost.id(), Member.State.BARRED));
    pass(seconds(1));

    assertThat(c.node().orElseThrow().isCutOff()).isFalse();
  }

  @Test
  void aNodeThatHearsHalfOfItsPeersButNoMajorityOfOneShardSendsOnlyItsWatchersAway() {
    shards = 20;
    givenNodes(4, 3, 0);
    pass(seconds(5));
    List<Machine> voters = votersOfTheShow();
    Machine stranger =
        machines().stream().filter(it -> !voters.contains(it)).findAny().orElseThrow();
    Watcher near = watching(voters.get(1));
    List<Watcher> far = List.of(watching(voters.get(2)), watching(stranger));

    partition(voters.get(0), voters.get(1));
    hold(voters.get(0), 1);
    pass(seconds(25));

    assertThat(everCutOff()).isEmpty();
    assertThat(near.isUpToDate()).isTrue();
    // A detour cannot cross the partition either.
    assertThat(far).allMatch(watcher -> watcher.version() == -1);
    heal();
    await(() -> far.stream().allMatch(Watcher::isUpToDate));
    itEndsWell();
  }

  @Test
  void soDoesOneThatHearsAShardsFollowersOnlyByDetoursWhichLeadToNoOwner() {
    shards = 28;
    givenNodes(7, 3, 0);
    pass(seconds(5));
    List<Machine> voters = votersOfTheShow();
    Machine relay = machines().stream().filter(it -> !voters.contains(it)).findAny().orElseThrow();
    Watcher watcher = watching(relay);
    for (Machine voter : voters) {
      world.cluster.network().cut(relay.id(), voter.id(), Cut.DROPS);
      world.cluster.network().cut(voter.id(), relay.id(), Cut.DROPS);
    }
    // The followers own other shards, whose other voters carry the relay's requests to them.
    for (int i = 0; i < 100; i++) {
      if (voters.subList(1, 3).contains(ownerOf("other" + i))) {
        BoxOffice other = world.addShow("other" + i, 10, 0, 3_600_000);
        answer(other.create(() -> {}).sendTo(voters.getFirst()));
        world.addWatcher(other, relay).insistOn(relay);
      }
    }

    hold(voters.getFirst(), 1);
    pass(seconds(25));

    assertThat(everCutOff()).isEmpty();
    assertThat(watcher.version()).as("a version that is stale").isNotZero();
    itEndsWell();
  }

  @Test
  void aShardThatIsInTouchKeepsItsWatchersHoweverLongItHasNoOwner() {
    givenReplicasAndSpares(3, 1);
    List<Watcher> watchers = List.of(watching(b), watching(d));

    loseCoordinator(a, b, c, d);
    a.kill();
    pass(seconds(60));

    assertThat(watchers).allMatch(watcher -> watcher.version() == 0);
    itEndsWell();
  }

  private void givenManyShardsOnFiveNodes() {
    shards = 20;
    givenNodes(5, 3, 0);
    pass(seconds(5));
  }

  /** The owner comes first. */
  private List<Machine> votersOfTheShow() {
    Machine owner = ownerOf("gala");
    return world.cluster.coordinator().record(shardOf("gala")).electors().stream()
        .map(world.cluster::machine)
        .sorted(Comparator.comparing(voter -> voter != owner))
        .toList();
  }

  private Machine ownerOf(String show) {
    return world.cluster.candidateOf(shardOf(show)).orElseThrow();
  }

  private int shardOf(String show) {
    return new ObjectAddress("show", show).shard(a.node().orElseThrow().replicator().map());
  }

  private void cutOffAndHeal(Machine node) {
    Watcher watcher = watching(node);

    partition(node);
    pass(seconds(5));
    assertThat(everCutOff()).containsExactly(node);
    assertThat(watcher.version()).as("the version on a connection that is open").isEqualTo(-1);

    hold(b, 1);
    heal();
    pass(seconds(3));
    assertThat(node.node().orElseThrow().isCutOff()).isFalse();
    assertThat(watcher.isUpToDate()).isTrue();
    itEndsWell();
  }

  private Watcher watching(Machine node) {
    Watcher watcher = world.addWatcher(show, node).insistOn(node);
    await(watcher::isUpToDate);
    return watcher;
  }

  private List<Machine> everCutOff() {
    return machines().stream()
        .filter(machine -> machine.node().filter(run -> run.ticksCutOff() > 0).isPresent())
        .toList();
  }
}
