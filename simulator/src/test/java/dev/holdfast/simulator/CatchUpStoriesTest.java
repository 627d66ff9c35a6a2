package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.disk.FakeArchive;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that have been away, or have lost their disks, catch up while the show sells. */
class CatchUpStoriesTest extends Stories {
  private final List<String> holds = new ArrayList<>();

  /** A few holds now fill the memory for retained entries, and one or two fill a block. */
  @BeforeEach
  void makeMemorySmall() {
    settings = Tuning.with(Tuning.with(settings, "windowBytes", 4096L), "batchBytes", 512);
    settings = Tuning.with(settings, "unappliedBytesMax", 32L << 10);
  }

  @Test
  void aReplicaThatWasAwayCatchesUpFromTheArchiveWhichIsThenEmptied() {
    cMissesManyHolds();
    assertThat(archive(a).blockCount()).isPositive();

    c.start();
    sellUntilInSync(c);

    assertThat(count(Moment.ARCHIVE_READ)).isPositive();
    assertThat(count(Moment.SNAPSHOT_STARTED)).isZero();
    sell(1);
    pass(seconds(2));
    assertThat(machines()).allSatisfy(each -> assertThat(archive(each).blockCount()).isZero());
    cHasEveryHold();
  }

  @Test
  void aReplicaGetsAllThatWasArchivedThoughItsShardHasFallenQuiet() {
    settings = Tuning.with(settings, "windowBytes", 1L << 20);
    cMissesManyHolds();
    assertThat(archive(a).blockCount()).isPositive();
    pass(seconds(5));

    restart(c);
    pass(seconds(2));

    assertThat(status(c).end()).isEqualTo(status(a).end());
    assertThat(count(Moment.SNAPSHOT_STARTED)).isZero();
    cHasEveryHold();
  }

  @Test
  void aReplicaThatHasRestartedIsNotInSyncWhileItLacksOneHoldFromBefore() {
    givenReplicas(3);
    c.kill();
    sell(1);
    withhold(to(c).and(any(Message.Append.class)));

    restart(c);

    assertThat(world.scheduler.runUntil(() -> status(a).isAtFullStrength(), seconds(5))).isFalse();
    itEndsWell();
  }

  @Test
  void aReplicaThatHasLackedOneHoldForSecondsIsNotInSync() {
    givenReplicas(3);
    withhold(to(c).and(any(Message.Append.class)));

    sell(1);
    pass(millis(3100));

    assertThat(status(a).inSync()).containsExactlyInAnyOrder(a.id(), b.id());
    itEndsWell();
  }

  @Test
  void aNewOwnerHasArchivedThemToo() {
    cMissesManyHolds();
    a.node().orElseThrow().post(node -> node.replicator().handOver(0, b.id()));
    awaitOwnerOtherThan(a);
    sell(20);

    c.start();
    sellUntilInSync(c);

    assertThat(count(Moment.SNAPSHOT_STARTED)).isZero();
    cHasEveryHold();
  }

  @Test
  void aLostBlockCostsASnapshotAndNothingElse() {
    cMissesManyHolds();
    archive(a).damage();

    c.start();
    sellUntilInSync(c);

    assertThat(count(Moment.SNAPSHOT_INSTALLED)).isOne();
    cHasEveryHold();
  }

  @Test
  void aDiskWithNoRoomForTheArchiveCostsASnapshotAndStopsNoWrite() {
    cMissesManyHolds();
    archive(a).setFull(true);
    sell(100);
    pass(millis(100));
    assertThat(archive(a).blockCount()).isZero();

    archive(a).setFull(false);
    c.start();
    sellUntilInSync(c);

    assertThat(count(Moment.SNAPSHOT_INSTALLED)).isOne();
    cHasEveryHold();
  }

  @ParameterizedTest(name = "it is slowed by a factor of {0}")
  @ValueSource(ints = {1, 4})
  void aNewDiskIsFilledThoughTheArchiveNeverHasRoom(int slowdown) {
    cMissesMoreThanCanBeKept();
    c.wipeDisk();
    restart(c);
    c.drive().slowDown(slowdown);

    offerHoldsUntilCIsInSync();

    cHasEveryHold();
  }

  @ParameterizedTest(name = "it is slowed by a factor of {0}")
  @ValueSource(ints = {1, 4})
  void writesYieldToTheSnapshotOfASoundVoterThatCouldNotBeFilledOtherwise(int slowdown) {
    cMissesMoreThanCanBeKept();
    c.start();
    c.drive().slowDown(slowdown);

    offerHoldsUntilCIsInSync();

    cHasEveryHold();
  }

  /** This one allows no write to be refused. */
  @Test
  @KnownBug("054-snapshot-starts-over")
  void andSoIsAVoterThatHasKeptItsDisk() {
    cMissesMoreThanCanBeKept();

    c.start();
    c.drive().slowDown(4);
    sellUntilInSync(c);

    cHasEveryHold();
  }

  @Test
  void writesFromLongAgoPayForNoSnapshot() {
    settings = Tuning.with(settings, "windowBytes", 1L << 20).withRepair(seconds(30), 1_000);
    givenReplicas(3);
    sell(100);
    pass(seconds(10));
    List<Frame> parts = overhear(any(Message.SnapshotPart.class));

    c.wipeDisk();
    restart(c);
    pass(seconds(2));

    assertThat(bytesOf(parts)).isBetween(1_000, 3_500);
    itEndsWell();
  }

  @Test
  void noPartIsSentTwiceOverASlowLinkThatLosesNothing() {
    givenReplicas(3);
    sell(100);
    pass(seconds(10));
    world.cluster.network().throttle(a.id(), c.id(), 400);
    List<Frame> parts = overhear(any(Message.SnapshotPart.class).and(it -> it.bytes().length > 50));

    c.wipeDisk();
    restart(c);
    pass(seconds(20));

    assertThat(parts)
        .map(it -> ByteBuffer.wrap(it.bytes()))
        .hasSizeGreaterThan(5)
        .doesNotHaveDuplicates();
    itEndsWell();
  }

  @Test
  void aCandidateFetchesArchivedEntriesFromAVoter() {
    cMissesManyHolds();
    withhold(to(c).and(entries()));
    restart(c);
    var run = c.node().orElseThrow().replicator().self();
    world.cluster.coordinator().overrule(record().claimedBy(run));

    await(() -> status(c).serving());

    assertThat(count(Moment.ARCHIVE_READ)).isPositive();
    assertThat(count(Moment.SNAPSHOT_STARTED)).isZero();
    assertThat(holders(c)).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void oneSnapshotIsEnoughThoughTheShowWritesFarMoreThanIsRetainedAndRepairHasNoCredit() {
    settings = Tuning.with(settings, "retainedBytesMax", 1024L);
    settings = settings.withRepair(settings.repairGraceNanos(), 2_000);
    cMissesManyHolds();
    c.wipeDisk();

    c.start();
    sellUntilInSync(c);

    assertThat(count(Moment.SNAPSHOT_STARTED)).isOne();
    cHasEveryHold();
  }

  @Test
  void aReplicaThatPausesInTheMiddleOfItsSnapshotGoesOnWithIt() {
    cIsInTheMiddleOfASnapshot();
    c.pause();
    sell(20);
    pass(seconds(10));

    c.resume();
    sellUntilInSync(c);

    assertThat(count(Moment.SNAPSHOT_STARTED)).isOne();
    cHasEveryHold();
  }

  /** The simulator closes no link when the power goes, and an open link is given longer. */
  @ParameterizedTest(name = "its link closes: {0}")
  @ValueSource(booleans = {true, false})
  void aSnapshotForAReplicaThatNeverReturnsIsLetGo(boolean linkCloses) {
    settings = settings.withRepair(seconds(2), settings.repairBytesPerSecond());
    cIsInTheMiddleOfASnapshot();
    assertThat(a.node().orElseThrow().store().openExports()).isOne();

    if (linkCloses) {
      c.kill();
    } else {
      c.cutPower();
    }
    pass((linkCloses ? 1 : 20) * settings.repairGraceNanos() + seconds(1));

    assertThat(a.node().orElseThrow().store().openExports()).isZero();
    itEndsWell();
  }

  @Test
  void aReplicaThatTakesNoPartsCannotFillTheOwnersDisk() {
    settings = Tuning.with(settings, "retainedBytesMax", 40_000L);
    settings = settings.withRepair(millis(250), settings.repairBytesPerSecond());
    cIsInTheMiddleOfASnapshot();
    withhold(any(Message.SnapshotPart.class));

    int blocksMax = 0;
    for (int step = 0; step < 600; step++) {
      sell(1);
      pass(millis(100));
      blocksMax = Math.max(blocksMax, archive(a).blockCount());
    }

    assertThat(blocksMax).isLessThan((int) count(Moment.ENTRIES_ARCHIVED) / 8);
    itEndsWell();
  }

  private void cMissesManyHolds() {
    givenReplicas(3);
    c.kill();
    sell(100);
    pass(millis(100));
  }

  private void cMissesMoreThanCanBeKept() {
    settings = settings.withRepair(settings.repairGraceNanos(), 2_000);
    settings = Tuning.with(settings, "unappliedBytesMax", 8L << 10);
    givenReplicas(3);
    c.kill();
    List.of(a, b).forEach(it -> archive(it).setFull(true));
    for (int i = 0; i < 400; i++) {
      sell(1);
      pass(millis(5));
    }
  }

  private void cIsInTheMiddleOfASnapshot() {
    cMissesManyHolds();
    archive(a).damage();
    c.start();
    awaitNext(Moment.SNAPSHOT_STAGED);
  }

  private void sell(int seats) {
    for (int i = 0; i < seats; i++) {
      holds.add(hold(a, holds.size()));
    }
  }

  private void sellUntilInSync(Machine machine) {
    while (!status(owner()).inSync().contains(machine.id())) {
      assertThat(holds).as("holds, with the replica still behind").hasSizeLessThan(900);
      sell(1);
      pass(millis(5));
    }
  }

  /** Some may be refused meanwhile, and those are repeated in the end. */
  private void offerHoldsUntilCIsInSync() {
    var errands = new ArrayList<Errand>();
    for (int seat = holds.size(); seat < 900 && !status(a).inSync().contains(c.id()); seat++) {
      errands.add(ask(a, seat));
      pass(millis(5));
    }

    assertThat(status(a).inSync()).contains(c.id());
    assertThat(errands).as("holds beside the copy").anyMatch(it -> it.outcome().isPresent());
    for (Errand errand : errands) {
      await(() -> errand.latest().isPresent());
      assertThat(errand.latest().orElseThrow().status()).isIn(201, 429);
      holds.add(answer(errand.persist()).json().required("hold").stringValue());
    }
  }

  private void cHasEveryHold() {
    Machine owner = owner();
    // A replica is in sync once it is close behind, and a handover to it may still be called off.
    insist(
        owner,
        it -> {
          it.handOver(0, c.id());
          return owner() != owner;
        });
    assertThat(awaitOwnerOtherThan(owner)).isSameAs(c);
    assertThat(holders(c)).isEqualTo(holds);
    itEndsWell();
  }

  private List<String> holders(Machine node) {
    return IntStream.range(0, holds.size()).mapToObj(seat -> holder(node, seat)).toList();
  }

  private static int bytesOf(List<Frame> frames) {
    return frames.stream().mapToInt(frame -> frame.bytes().length).sum();
  }

  private long count(Moment moment) {
    return world.story.countOf(moment);
  }

  private static FakeArchive archive(Machine machine) {
    return machine.node().orElseThrow().archive();
  }
}
