package dev.holdfast.server.admin;

import static dev.holdfast.replication.recovery.Trust.LOST;
import static dev.holdfast.replication.recovery.Trust.TRUSTED;
import static dev.holdfast.replication.recovery.Trust.UNPROVEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.release.Build;
import dev.holdfast.host.release.Rollout;
import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.node.shard.Stage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shard on the nodes a, b and c, which a owns. */
class ClusterHealthTest {
  private static final ShardMetadata RECORD =
      ShardMetadata.initial(0, seats("a", "b", "c")).claimedBy(new Peer(new NodeId("a"), 1, 1));

  private final Map<String, Member> members = new TreeMap<>();
  private final Map<NodeId, List<ReplicaReport>> heard = new HashMap<>();

  @BeforeEach
  void allIsWell() {
    Stream.of("a", "b", "c").forEach(this::join);
    reports(
        "a", new ReplicaReport(RECORD, TRUSTED, LogPoint.ORIGIN, true, true, false, Stage.OPEN));
    follows("b", TRUSTED);
    follows("c", TRUSTED);
  }

  @Test
  void aShardIsWholeWhenItsOwnerAndEveryVoterSaySo() {
    assertThat(health(1).underReplicatedShards()).isZero();
    assertThat(health(1).unservedShards()).isZero();
    assertThat(health(1).troubles()).isEmpty();
  }

  @Test
  void aShardIsNotWholeWhileItHasTwoCopiesInAZoneAndNoneInAnother() {
    members.put("c", new Member(seats("c").getFirst(), "east", Member.State.ACTIVE));
    members.put("d", new Member(seats("d").getFirst(), "east", Member.State.ACTIVE));
    members.put("e", new Member(seats("e").getFirst(), "west", Member.State.ACTIVE));
    reports("d");
    assertThat(health(1).troubles()).isEmpty();

    reports("e");

    assertThat(trouble()).isEqualTo("crowded_in_a_zone [a, b]");
    assertThat(health(1).underReplicatedShards()).isOne();
  }

  @Test
  void aZoneThatHoldsAMajorityWhileAnotherIsDownIsNamed() {
    assertThat(health(1).concentrations()).isEmpty();

    members.put("c", new Member(seats("c").getFirst(), "east", Member.State.ACTIVE));
    members.put("d", new Member(seats("d").getFirst(), "west", Member.State.ACTIVE));

    assertThat(health(1).concentrations())
        .containsExactly(new Concentration("zone", "zone", List.of(0)));
    assertThat(health(1).troubles()).isEmpty();
  }

  @Test
  void aClusterOnOneMachineIsToldSoAndIsStillWhole() {
    join("d");
    members.replaceAll((_, member) -> member.on("laptop"));

    ClusterHealth health = new SteadyHealth(health(1).withMismatches(List.of())).health();

    assertThat(health.concentrations())
        .containsExactly(new Concentration("machine", "laptop", List.of(0)));
    assertThat(health.underReplicatedShards()).isZero();
    assertThat(health.troubles()).isEmpty();
  }

  @Test
  void aNodesNameIsShownAsItsMachineOnlyIfItSaidSo() {
    members.computeIfPresent("a", (name, member) -> member.on(name));

    assertThat(health(1).nodes()).map(ClusterHealth.Node::machine).containsExactly("a", null, null);
  }

  @Test
  void aShardIsNotCalledCrowdedIfNoMoveCouldSpreadIt() {
    members.put("c", new Member(seats("c").getFirst(), "east", Member.State.ACTIVE));
    members.put("d", new Member(seats("d").getFirst(), "west", Member.State.DRAINING));
    members.put("e", new Member(seats("e").getFirst(), "north", Member.State.ACTIVE));
    reports("d");
    silence("e");

    assertThat(health(1).troubles()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "CLOSED,changing_owner",
    "SEALED,awaiting_restore",
    "CONVERTING,converting",
    "AWAITING_DISK,no_room_to_convert"
  })
  void aShardIsShutUntilItsOwnerHasOpenedIt(Stage stage, String condition) {
    var out = new Encoder();
    ReplicaReport.writeAll(
        List.of(new ReplicaReport(RECORD, TRUSTED, LogPoint.ORIGIN, true, true, false, stage)),
        out);

    reports("a", ReplicaReport.readAll(new Decoder(out.toBytes())).getFirst());

    assertThat(health(1).unservedShards()).isOne();
    assertThat(trouble()).isEqualTo(condition + " []");
  }

  @Test
  void aShardThatRefusesWritesIsReportedThoughItHasAllItsCopies() {
    reports(
        "a",
        new ReplicaReport(RECORD, TRUSTED, LogPoint.ORIGIN, true, true, false, Stage.READ_ONLY));

    assertThat(health(1).underReplicatedShards()).isZero();
    assertThat(health(1).troubles())
        .map(ClusterHealth.Trouble::condition)
        .containsExactly("short_of_disk");
  }

  @ParameterizedTest
  @CsvSource({"false,OPEN", "true,SEALED"})
  void anOwnerOfLinkVersion10SaysOnlyWhetherItAwaitsABackup(boolean sealed, Stage stage) {
    var out = new Encoder().number(1);
    RECORD.write(out);
    LogPoint.ORIGIN.write(out.choice(TRUSTED));
    out.flag(true).flag(true).flag(false).flag(sealed);

    assertThat(ReplicaReport.readAll(new Decoder(out.toBytes())).getFirst().stage())
        .isEqualTo(stage);
  }

  @Test
  void aShardThatNobodyMentionsIsNotWhole() {
    assertThat(health(3).underReplicatedShards()).isEqualTo(2);
    assertThat(health(3).unservedShards()).isEqualTo(2);
  }

  @Test
  void aSilentVoterCountsThoughItsOwnerHasNotMissedItYet() {
    silence("c");

    assertThat(health(1).underReplicatedShards()).isOne();
    assertThat(health(1).nodes())
        .extracting(ClusterHealth.Node::up)
        .containsExactly(true, true, false);
    assertThat(trouble()).isEqualTo("no_spare_node [c]");
    join("d");
    assertThat(trouble()).isEqualTo("node_down [c]");
  }

  @Test
  void anUntrustedVoterCountsThoughItsOwnerHasNotHeardYet() {
    follows("c", UNPROVEN);

    assertThat(health(1).underReplicatedShards()).isOne();
    assertThat(trouble()).isEqualTo("catching_up []");
  }

  @Test
  void aDeposedOwnersWordCountsForNothing() {
    ShardMetadata newer = RECORD.claimedBy(new Peer(new NodeId("b"), 1, 1));
    reports(
        "b", new ReplicaReport(newer, TRUSTED, LogPoint.ORIGIN, false, false, false, Stage.CLOSED));

    assertThat(health(1).underReplicatedShards()).isOne();
    assertThat(health(1).unservedShards()).isOne();
    assertThat(trouble()).isEqualTo("changing_owner []");
  }

  @Test
  void anOwnerThatOnlyItsVotersHearIsStillAnOwner() {
    silence("a");
    assertThat(health(1).unservedShards()).isOne();

    reports(
        "b", new ReplicaReport(RECORD, TRUSTED, LogPoint.ORIGIN, false, false, true, Stage.CLOSED));

    assertThat(health(1).unservedShards()).isZero();
    assertThat(trouble()).isEqualTo("owner_out_of_reach [a]");
  }

  @Test
  void anOwnerWithoutAMajorityIsNotServing() {
    silence("b");
    silence("c");

    assertThat(health(1).unservedShards()).isOne();
    assertThat(trouble()).isEqualTo("waiting_for_nodes [b, c]");
  }

  @Test
  void nodesOfAnotherReleaseAreNamedAsSuchAndNobodyIsToldToDeclareThemLost() {
    silence("b");
    silence("c");
    List<Rollout.Node> old =
        Stream.of("b", "c").map(it -> new Rollout.Node(it, Build.UNRELEASED, "")).toList();

    var trouble = health(1).withMismatches(old).troubles().getFirst();

    assertThat(trouble.why()).contains("before 0.1.0", "on b, c", Build.CURRENT.toString());
    assertThat(trouble.remedy()).doesNotContain("declare-lost");
  }

  @Test
  void afterAPowerCutAShardWaitsForItsLastVoterUntilThatIsDeclaredLost() {
    follows("a", UNPROVEN);
    follows("b", UNPROVEN);
    silence("c");
    assertThat(trouble()).isEqualTo("waiting_for_nodes [c]");

    bar("c");
    assertThat(trouble()).isEqualTo("changing_owner []");
  }

  @Test
  void aMajorityIsNotLostWhileAMissingNodeMayStillReturn() {
    follows("a", LOST);
    follows("b", LOST);
    silence("c");
    assertThat(trouble()).isEqualTo("waiting_for_nodes [c]");

    follows("c", TRUSTED);
    assertThat(trouble()).isEqualTo("majority_lost [a, b]");
  }

  @Test
  void aMajorityIsNotLostWhileAnOwnerCanSeedItAgain() {
    follows("b", LOST);
    bar("c");

    assertThat(trouble()).isEqualTo("reseeding [b]");
  }

  @Test
  void aLossIsAcceptedOnlyWithEnoughNodesForAMajority() {
    bar("b");
    bar("c");
    assertThat(trouble()).isEqualTo("majority_lost [b, c]");
    assertThat(survivors()).isEmpty();

    join("d");
    assertThat(survivors()).contains(seats("a", "d", "c"));
    join("e");
    assertThat(survivors().orElseThrow()).hasSameElementsAs(seats("a", "d", "e"));
  }

  @Test
  void aLearnerWithTheBestLogIsAmongTheSurvivors() {
    join("d");
    follows("a", LOST);
    follows("b", LOST);
    follows("c", LOST);
    ShardMetadata moving = RECORD.planning(seats("a", "b", "d"));
    reports(
        "d",
        new ReplicaReport(moving, TRUSTED, new LogPoint(1, 9), false, false, false, Stage.CLOSED));

    assertThat(survivors()).contains(seats("d", "a", "b"));
  }

  @Test
  void aCopyThatARebuildLeftOutIsAmongTheSurvivors() {
    Stream.of("a", "b", "c").forEach(name -> follows(name, LOST));
    join("d");
    reports(
        "d",
        new ReplicaReport(RECORD, UNPROVEN, new LogPoint(1, 9), false, false, false, Stage.CLOSED));

    assertThat(survivors()).contains(seats("d", "a", "b"));
  }

  @Test
  void aMajorityIsNotLostAfterARebuildWhileAnyNodeThatMayHoldACopyIsSilent() {
    ShardMetadata rebuilt =
        new ShardMetadata(
            0, 0, 9, null, RECORD.voters(), List.of(), List.of(), null, 0, true, List.of());
    var empty =
        new ReplicaReport(rebuilt, LOST, LogPoint.ORIGIN, false, false, false, Stage.CLOSED);
    Stream.of("a", "b", "c").forEach(name -> reports(name, empty));
    Stream.of("d", "e").forEach(this::join);
    Stream.of("d", "e").forEach(this::silence);
    assertThat(trouble()).isEqualTo("waiting_for_nodes [d, e]");

    join("d");
    bar("e");
    assertThat(trouble()).isEqualTo("majority_lost [a, b, c]");
  }

  @Test
  void aCopyThatARebuildLeftOutCountsUntilItsShardHasAnOwner() {
    ShardMetadata rebuilt = RECORD.rebuilt(new Generation(1, 1), _ -> false);
    Stream.of("d", "e", "f").forEach(this::join);
    Stream.of("a", "b", "c").forEach(name -> holds(name, rebuilt, LOST, LogPoint.ORIGIN));
    holds("d", rebuilt, UNPROVEN, new LogPoint(1, 9));
    silence("e");
    bar("g");
    assertThat(health(1).nodes())
        .filteredOn(node -> node.leftOut() == 1)
        .extracting(ClusterHealth.Node::name)
        .containsExactly("d", "e");

    holds("a", rebuilt.recovered(), TRUSTED, new LogPoint(1, 9));

    assertThat(health(1).nodes()).allMatch(node -> node.leftOut() == 0);
  }

  @Test
  void anOrdinaryLossDoesNotWaitForNodesThatAreNotVoters() {
    Stream.of("a", "b", "c").forEach(name -> follows(name, LOST));
    join("d");
    silence("d");

    assertThat(trouble()).isEqualTo("majority_lost [a, b, c]");
  }

  @Test
  void aMajorityIsNotLostWhileALearnerIsSilent() {
    ShardMetadata moving = RECORD.planning(seats("a", "b", "d"));
    Stream.of("a", "b", "c").forEach(name -> holds(name, moving, LOST, LogPoint.ORIGIN));
    join("d");
    silence("d");
    assertThat(trouble()).isEqualTo("waiting_for_nodes [d]");

    bar("d");
    assertThat(trouble()).isEqualTo("majority_lost [a, b, c]");
  }

  @Test
  void aSilentNewcomerIsWaitedForInAJointChangeToo() {
    ShardMetadata joint = RECORD.planning(seats("a", "b", "d")).joint();
    Stream.of("a", "b", "c").forEach(name -> holds(name, joint, LOST, LogPoint.ORIGIN));
    join("d");
    silence("d");
    assertThat(trouble()).isEqualTo("waiting_for_nodes [d]");

    var best = new LogPoint(1, 9);
    holds("d", joint, UNPROVEN, best);

    assertThat(trouble()).isEqualTo("majority_lost [a, b, c]");
    assertThat(survey(1).shards().getFirst().bestLogOf(survivors().orElseThrow())).isEqualTo(best);
  }

  @Test
  void aLossCanBeAcceptedAgainIfANewVoterDiesBeforeItHasItsCopy() {
    var best = new LogPoint(1, 9);
    ShardMetadata waived = RECORD.acceptingLoss(seats("a", "d", "c"), best);
    Stream.of("b", "c").forEach(this::bar);
    Stream.of("d", "e").forEach(this::join);
    holds("a", waived, TRUSTED, best);
    holds("d", waived, LOST, LogPoint.ORIGIN);
    assertThat(trouble()).isEqualTo("changing_owner []");

    bar("d");

    assertThat(trouble()).isEqualTo("majority_lost [c, d]");
    assertThat(survivors().orElseThrow()).containsAll(seats("a", "e"));
  }

  @Test
  void theLossOfTheCopyThatWasLeftMustBeAcceptedToo() {
    ShardMetadata waived = RECORD.acceptingLoss(RECORD.voters(), new LogPoint(1, 9));
    Stream.of("a", "b", "c").forEach(name -> holds(name, waived, LOST, LogPoint.ORIGIN));

    assertThat(trouble()).isEqualTo("majority_lost [a, b, c]");
  }

  @Test
  void aShardThatWasRebuiltWithoutOneCopyAwaitsAnOperator() {
    ShardMetadata rebuilt =
        RECORD.rebuilt(new Generation(1, 1), it -> !it.node().name().equals("c"));
    Stream.of("a", "b").forEach(name -> holds(name, rebuilt, UNPROVEN, new LogPoint(1, 9)));
    holds("c", rebuilt, LOST, LogPoint.ORIGIN);

    assertThat(trouble()).isEqualTo("rebuilt_without_a_copy [c]");
    assertThat(survey(1).shards().getFirst().awaitsAcceptedLoss()).isTrue();
  }

  private void holds(String name, ShardMetadata record, Trust trust, LogPoint end) {
    reports(name, new ReplicaReport(record, trust, end, false, false, false, Stage.CLOSED));
  }

  private static List<ReplicaId> seats(String... names) {
    return Stream.of(names).map(name -> new ReplicaId(new NodeId(name), 1)).toList();
  }

  private void join(String name) {
    members.put(name, new Member(seats(name).getFirst(), "zone", Member.State.ACTIVE));
    reports(name);
  }

  private void bar(String name) {
    members.put(name, new Member(seats(name).getFirst(), "zone", Member.State.BARRED));
    silence(name);
  }

  private void silence(String name) {
    heard.remove(new NodeId(name));
  }

  private void follows(String name, Trust trust) {
    reports(
        name, new ReplicaReport(RECORD, trust, LogPoint.ORIGIN, false, false, false, Stage.CLOSED));
  }

  private void reports(String name, ReplicaReport... reports) {
    heard.put(new NodeId(name), List.of(reports));
  }

  private String trouble() {
    ClusterHealth.Trouble only = health(1).troubles().getFirst();
    return only.condition() + " " + only.nodes();
  }

  private Optional<List<ReplicaId>> survivors() {
    return new Survivors(survey(1)).votersFor(survey(1).shards().getFirst());
  }

  private ClusterHealth health(int shards) {
    return ClusterHealth.of(survey(shards), true);
  }

  private Survey survey(int shards) {
    var answers = new HashMap<NodeId, Census.Report>();
    heard.forEach((node, replicas) -> answers.put(node, new Census.Report(true, replicas)));
    return Survey.of(List.copyOf(members.values()), Collections.nCopies(shards, null), answers);
  }
}
