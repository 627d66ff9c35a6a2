package dev.holdfast.replication.shard;

import static dev.holdfast.replication.recovery.Trust.LOST;
import static dev.holdfast.replication.recovery.Trust.TRUSTED;
import static dev.holdfast.replication.recovery.Trust.UNPROVEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.recovery.Trust;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TakeoverTest {
  private static final LogPoint END = new LogPoint(2, 10);
  private static final ShardMetadata ABC = ShardMetadata.initial(0, voters("a", "b", "c"));
  private static final Roster NOBODY_BARRED = Roster.of(List.of());

  @Test
  void aTrustedMajorityIsEnough() {
    assertThat(allows(ABC, says("a", TRUSTED), says("b", TRUSTED))).isTrue();
    assertThat(allows(ABC, says("a", TRUSTED))).isFalse();
  }

  @Test
  void withoutOneEveryVoterMustAnswer() {
    assertThat(allows(ABC, says("a", TRUSTED), says("b", UNPROVEN))).isFalse();
    assertThat(allows(ABC, says("a", UNPROVEN), says("b", UNPROVEN), says("c", LOST))).isTrue();
  }

  @Test
  void aLostMajorityKeepsTheShardShutUntilTheLossIsAccepted() {
    Report[] reports = {says("a", TRUSTED), says("b", LOST), says("c", LOST)};

    assertThat(allows(ABC, reports)).isFalse();
    assertThat(allows(ABC.acceptingLoss(ABC.voters(), END), reports)).isTrue();
  }

  @Test
  void anAcceptedLossExcusesNoLogThatIsWorseThanTheOneThatWasLeft() {
    var better = new LogPoint(END.epoch(), END.position() + 1);
    Report[] reports = {says("a", LOST), says("b", LOST), says("c", LOST)};

    assertThat(allows(ABC.acceptingLoss(ABC.voters(), better), reports)).isFalse();
  }

  @Test
  void underARebuiltRecordNoVoterMayBeLost() {
    ShardMetadata rebuilt = ABC.rebuilt(new Generation(1, 1), _ -> true);

    assertThat(allows(rebuilt, says("a", UNPROVEN), says("b", UNPROVEN), says("c", LOST)))
        .isFalse();
    assertThat(allows(rebuilt, says("a", UNPROVEN), says("b", UNPROVEN), says("c", UNPROVEN)))
        .isTrue();
  }

  @Test
  void aVoterWithABetterLogDoesNotCount() {
    var laterEpoch = new Report(voter("b"), new LogPoint(3, 4), TRUSTED);

    assertThat(allows(ABC, says("a", TRUSTED), laterEpoch)).isFalse();
    assertThat(Takeover.best(ABC, List.of(says("a", TRUSTED), laterEpoch))).isEqualTo(laterEpoch);
  }

  @Test
  void aNewDiskSaysLostForItsPredecessor() {
    var newDisk = new Report(new ReplicaId(new NodeId("b"), 99), END, TRUSTED);

    assertThat(allows(ABC, says("a", TRUSTED), newDisk)).isFalse();
  }

  @Test
  void aBarredNodeIsNotWaitedFor() {
    var roster = Roster.of(List.of(new Member(voter("c"), "z", Member.State.BARRED)));
    var reports = List.of(says("a", UNPROVEN), says("b", UNPROVEN));

    assertThat(Takeover.allows(END, ABC, reports, NOBODY_BARRED)).isFalse();
    assertThat(Takeover.allows(END, ABC, reports, roster)).isTrue();
  }

  @Test
  void duringAChangeBothSetsMustAllowIt() {
    ShardMetadata joint = ABC.planning(voters("a", "b", "d")).joint();

    assertThat(allows(joint, says("a", TRUSTED), says("c", TRUSTED))).isFalse();
    assertThat(allows(joint, says("a", TRUSTED), says("d", TRUSTED))).isFalse();
    assertThat(allows(joint, says("a", TRUSTED), says("b", TRUSTED))).isTrue();
  }

  private static boolean allows(ShardMetadata record, Report... reports) {
    return Takeover.allows(END, record, List.of(reports), NOBODY_BARRED);
  }

  private static Report says(String node, Trust trust) {
    return new Report(voter(node), END, trust);
  }

  private static List<ReplicaId> voters(String... nodes) {
    return Stream.of(nodes).map(TakeoverTest::voter).toList();
  }

  private static ReplicaId voter(String node) {
    return new ReplicaId(new NodeId(node), 1);
  }
}
