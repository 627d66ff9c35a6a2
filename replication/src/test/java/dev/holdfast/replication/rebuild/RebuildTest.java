package dev.holdfast.replication.rebuild;

import static dev.holdfast.replication.cluster.Member.State.ACTIVE;
import static dev.holdfast.replication.cluster.Member.State.BARRED;
import static dev.holdfast.replication.cluster.Member.State.DRAINING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Generation;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ReplicaId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.recovery.FoundDisk;
import dev.holdfast.replication.recovery.Remembered;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class RebuildTest {
  private static final Generation NEW = new Generation(2, 77);
  private static final Member A = member("a", 1);
  private static final Member B = member("b", 2);
  private static final Member C = member("c", 3);
  private static final Member D = member("d", 4);
  private static final ShardMetadata FIRST = ShardMetadata.initial(0, seats(A, B, C));

  @Test
  void aRecordOfALaterGenerationWinsThoughItsVersionIsLower() {
    ShardMetadata old = FIRST.claimedBy(new Peer(A.node(), 1, 1)).planning(seats(A, B, D));
    ShardMetadata later = FIRST.rebuilt(new Generation(1, 5), _ -> true);

    var rebuild = rebuild(report(A, old), report(B, later), report(C, old), report(D));

    assertThat(rebuild.records(NEW).getFirst()).isEqualTo(FIRST.rebuilt(NEW, _ -> true));
  }

  @Test
  void anAcceptedLossIsRememberedButExcusesNoOther() {
    ShardMetadata accepted = FIRST.acceptingLoss(seats(A, B, C), LogPoint.ORIGIN);

    ShardMetadata rebuilt = rebuild(report(A, accepted), report(B), report(C)).records(NEW).get(0);

    assertThat(rebuilt.lossAccepted()).isFalse();
    assertThat(rebuilt.lossEpoch()).isEqualTo(accepted.lossEpoch());
  }

  @Test
  void seatsAreEmptiedIfTheirDisksDidNotReportOrNoDiskKnowsTheShard() {
    var reports = List.of(report(A, FIRST), report(member("b", 9)), report(D));

    List<ShardMetadata> records =
        new Rebuild(2, 3, reports, Set.of(C.node()), Set.of()).records(NEW);

    assertThat(records.get(0).voters()).extracting(ReplicaId::disk).containsExactly(1L, 0L, 0L);
    assertThat(records.get(1).voters()).extracting(ReplicaId::disk).containsExactly(0L, 0L, 0L);
  }

  @Test
  void aPlannedMoveIsCalledOffIfADiskThatItCountsOnDidNotReport() {
    ShardMetadata moving = FIRST.planning(seats(A, B, D));

    var whole = rebuild(report(A, moving), report(B), report(C), report(D));
    var unmounted = rebuild(report(A, moving), report(B), report(C), report(member("d", 9)));

    assertThat(whole.records(NEW).getFirst().planned()).isEqualTo(seats(A, B, D));
    assertThat(unmounted.records(NEW).getFirst().planned()).isEmpty();
    assertThat(unmounted.records(NEW).getFirst().voters()).isEqualTo(seats(A, B, C));
  }

  @Test
  void everyNodeThatAnyDiskKnowsMustReportOrBeDeclaredLost() {
    var knowsD = new DiskReport(A, NEW, new Remembered(1, List.of(FIRST), List.of(D)));
    var reports = List.of(knowsD, report(B));

    assertThat(obstacle(reports)).isEqualTo("there is no report from [c, d]");
    assertThat(obstacle(reports, "b", "c", "d")).contains("[b] cannot be declared lost");
    assertThat(obstacle(reports, "c", "d", "typo")).isEqualTo("no disk has heard of [typo]");
    assertThat(obstacle(reports, "c", "d")).isEmpty();
    assertThat(obstacle(List.of(report(A)))).contains("holds a shard");
  }

  @Test
  void anyDiskBarsANodeButADrainThatMayHaveBeenUndoneIsForgotten() {
    var roster = List.of(A.in(DRAINING), B.in(DRAINING), C.in(BARRED));
    var knowing = new DiskReport(A, NEW, new Remembered(1, List.of(FIRST), roster));

    assertThat(rebuild(knowing, report(B), report(C)).members())
        .containsExactly(A, B, C.in(BARRED));
  }

  @Test
  void aDiskPromisesOnlyAGenerationAfterAllThatItHasPromisedOrRunIn() {
    var rival = new Generation(NEW.number(), 78);
    var checkpoint = new Store.Checkpoint(NEW.floor() + 1, 0);
    var hasRun = new FoundDisk(checkpoint, new TreeMap<>(), List.of(), 0, false);
    DiskReport promised = DiskReport.answering(rival, A, NEW, FoundDisk.empty());
    DiskReport ran = DiskReport.answering(rival, B, Generation.FIRST, hasRun);

    for (DiskReport refusal : List.of(promised, ran)) {
      assertThat(rebuild(refusal).isPromised(rival)).isFalse();
      assertThat(rebuild(refusal).nextGeneration(1).number()).isEqualTo(NEW.number() + 1);
    }
  }

  @Test
  void onlyAGenerationThatThisReleaseHasDrawnBeginsATimeline() {
    long random = 0x5bd1_e995_9e37_79b9L;
    Generation drawn = rebuild(report(A, FIRST)).nextGeneration(random);

    assertThat(drawn.forTimelines()).isEqualTo(drawn);
    assertThat(new Generation(drawn.number(), random).forTimelines()).isEqualTo(Generation.FIRST);
  }

  @Test
  void twoHistoriesOfAShardAreLeftToTheOperatorUnlessTheyHaveTheSameVoters() {
    ShardMetadata planned = FIRST.planning(seats(A, B, D));
    ShardMetadata moved = planned.joint().settled();
    ShardMetadata rival = FIRST.claimedBy(new Peer(C.node(), 3, 1));

    assertThat(obstacle(List.of(report(A, moved), report(B), report(C, rival), report(D, moved))))
        .contains("two histories, one on [a, d] and one on [c]");
    assertThat(obstacle(List.of(report(A, planned), report(B), report(C, rival), report(D))))
        .isEmpty();
  }

  @Test
  void aRosterThatHasOtherDisksForMostOfAShardStopsTheRebuild() {
    var roster = List.of(A, member("b", 8), member("c", 9), D);
    var witness = new DiskReport(D, NEW, new Remembered(1, List.of(), roster));
    var reports = List.of(report(A, FIRST), report(B, FIRST), report(C, FIRST), witness);

    assertThat(obstacle(reports)).contains("other disks for [b, c]");
    assertThat(new Rebuild(1, 3, reports, Set.of(), Set.of(B.node(), C.node())).obstacle())
        .isEmpty();
  }

  @Test
  void foldersThatStoodInDuringAnEarlierRebuildDoNotSpeakAgainstTheVolumes() {
    var roster = List.of(A, member("b", 8), member("c", 9), D);
    long run = new Generation(1, 5).floor() + 1;
    var witness = new DiskReport(D, NEW, new Remembered(run, List.of(), roster));

    assertThat(obstacle(List.of(report(A, FIRST), report(B, FIRST), report(C, FIRST), witness)))
        .isEmpty();
  }

  @Test
  void aBarIsLiftedOnlyForANodeThatIsNamedAndReports() {
    var knowing = new DiskReport(A, NEW, new Remembered(1, List.of(FIRST), List.of(C.in(BARRED))));
    var reports = List.of(knowing, report(B), report(C));
    var found = Set.of(C.node());

    assertThat(obstacle(reports)).contains("[c] had been declared lost", "--found");
    assertThat(new Rebuild(1, 3, reports.subList(0, 2), Set.of(), found).obstacle())
        .contains("there is no report from [c]");
    assertThat(new Rebuild(1, 3, reports, Set.of(), found).records(NEW).getFirst().voters())
        .isEqualTo(seats(A, B, C));
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aReusedNameNeedsNoWordThoughOneDiskRemembersTheBarOnItsFormerHolder() {
    var roster = List.of(member("c", 9).in(BARRED));
    var stale = new DiskReport(D, NEW, new Remembered(1, List.of(), roster));
    var reports = List.of(report(A, FIRST), report(B, FIRST), report(C, FIRST), stale);

    assertThat(obstacle(reports)).as("the known bug is gone").contains("--found");
    Assumptions.abort("known bug: journal/bugs/limits-of-the-tools.md");
  }

  private static String obstacle(List<DiskReport> reports, String... lost) {
    var names = Set.copyOf(Stream.of(lost).map(NodeId::new).toList());
    return new Rebuild(1, 3, reports, names, Set.of()).obstacle().orElse("");
  }

  private static Rebuild rebuild(DiskReport... reports) {
    return new Rebuild(1, 3, List.of(reports), Set.of(), Set.of());
  }

  private static DiskReport report(Member self, ShardMetadata... records) {
    return new DiskReport(self, NEW, new Remembered(1, List.of(records), List.of()));
  }

  private static List<ReplicaId> seats(Member... members) {
    return Stream.of(members).map(Member::replica).toList();
  }

  private static Member member(String name, long disk) {
    return new Member(new ReplicaId(new NodeId(name), disk), "zone-" + name, ACTIVE);
  }
}
