package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.Replicator;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What replication does with a server's word that a disk is short of room, or hangs. */
class AilingDiskStoriesTest extends Stories {
  @Test
  void repairWaitsUntilTheSpareHasRoom() {
    givenReplicasAndSpares(3, 1);
    beShort(d.id());

    c.destroy();
    pass(settings.repairGraceNanos() + seconds(5));
    assertThat(d.status(0)).isEmpty();

    beShort();
    await(() -> record().voters().contains(d.replica()));
    itEndsWell();
  }

  @Test
  void aSpareThatIsShortTakesNoSeatFromAnOwnerThatHasYetToHearOfThat() {
    givenReplicasAndSpares(3, 1);
    d.node().orElseThrow().replicator().giveNoCopiesTo(Set.of(d.id()));

    beginMove(a, b, d);
    pass(seconds(2));
    assertThat(record().electors()).doesNotContain(d.id());

    d.node().orElseThrow().replicator().giveNoCopiesTo(Set.of());
    await(() -> record().voters().contains(d.replica()));
    itEndsWell();
  }

  @Test
  void aMoveIsCalledOffWhenItsNewcomerGetsShort() {
    givenReplicasAndSpares(3, 1);
    var _ = withhold(from(d).and(any(Message.Promise.class)));
    beginMove(a, b, d);
    pass(seconds(1));
    assertThat(record().members()).contains(d.id());

    beShort(d.id());
    pass(seconds(1));

    assertThat(record().members()).doesNotContain(d.id());
    itEndsWell();
  }

  @Test
  void aCopyThatMakesItsDiskShortIsFinished() {
    dIsInTheMiddleOfItsCopy();

    beShortEverywhere(d);

    await(() -> record().voters().contains(d.replica()));
    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isOne();
  }

  @Test
  void butNotOneThatExhaustsIt() {
    dIsInTheMiddleOfItsCopy();

    beShortEverywhere(d);
    beOutOfDisk(d);

    assertThat(record().members()).doesNotContain(d.id());
  }

  @Test
  void norOneThatWouldLeaveMostVotersShort() {
    dIsInTheMiddleOfItsCopy();

    beShortEverywhere(b, d);
    pass(seconds(1));

    assertThat(record().members()).doesNotContain(d.id());
  }

  @Test
  void aCopyThatDidNotFitIsNotBegunAgain() {
    dsCopyWasCalledOffAWhileAgo();

    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isOne();
  }

  @Test
  void butItIsOnceItsDiskHasMoreRoomThanItTook() {
    dsCopyWasCalledOffAWhileAgo();

    a.node().orElseThrow().replicator().onSpareBytes(d.id(), 1 << 20);

    awaitNext(Moment.SNAPSHOT_STARTED);
  }

  @Test
  void theBalancerOffersNothingToANodeThatIsShort() {
    shards = 8;
    givenMachines(4, 3, 1);
    List.of(a, b, c).forEach(Machine::start);
    givenTheShow();
    restart(d);
    d.node().orElseThrow().replicator().giveNoCopiesTo(Set.of(d.id()));

    pass(settings.repairGraceNanos());

    assertThat(d.node().orElseThrow().replicator().records()).isEmpty();
    d.node().orElseThrow().replicator().giveNoCopiesTo(Set.of());
    await(() -> d.node().orElseThrow().replicator().replicaCount() > 0);
    itEndsWell();
  }

  @Test
  void aFollowerThatIsOutOfDiskIsSentNothingUntilItHasRoom() {
    givenReplicas(3);
    beOutOfDisk(c);
    LogPoint end = status(c).end();

    holdSeats(a, 20);

    assertThat(status(c).end()).isEqualTo(end);
    assertThat(status(a).isAtFullStrength()).isFalse();
    beOutOfDisk();
    itEndsWell();
  }

  @Test
  void aVoterThatIsOutOfDiskTakesNoSnapshot() {
    givenReplicas(3);
    holdSeats(a, 5);
    Withheld promises = withhold(from(c).and(any(Message.Promise.class)));
    c.wipeDisk();
    restart(c);
    beOutOfDisk(c);

    promises.release();
    pass(seconds(5));

    assertThat(world.story.countOf(Moment.SNAPSHOT_STAGED)).isZero();
  }

  @Test
  void aFollowerThatLacksNothingStaysInStepThoughItIsOutOfDisk() {
    givenReplicas(3);

    beOutOfDisk(c);
    pass(seconds(10));

    assertThat(status(a).isAtFullStrength()).isTrue();
  }

  @Test
  void anOwnerThatIsOutOfDiskHandsOverAndIsThenSentNothing() {
    givenReplicas(3);
    beOutOfDisk(a);
    Machine successor = awaitOwnerOtherThan(a);
    LogPoint end = status(a).end();

    holdSeats(a, 20);

    assertThat(status(a).end()).isEqualTo(end);
    assertThat(owner()).isSameAs(successor);
    beOutOfDisk();
    itEndsWell();
  }

  @ParameterizedTest(name = "it is the owner that dies: {0}")
  @ValueSource(booleans = {false, true})
  void aFollowerThatWasSparedIsCalledBackWhenAnotherVoterDies(boolean ownerDies) {
    givenReplicas(3);
    beOutOfDisk(c);
    String hold = hold(a, 1);

    (ownerDies ? a : b).kill();
    pass(seconds(3));

    assertThat(holder(c, 1)).isEqualTo(hold);
    beOutOfDisk();
    itEndsWell();
  }

  @Test
  void andTakesTheSnapshotThatItsOwnerNeedsThoughItHearsBothOthers() {
    settings = Tuning.with(settings, "retainedBytesMax", 0L);
    givenReplicas(3);
    holdSeats(a, 20);
    beOutOfDisk(c);
    String hold = hold(a, 21);
    pass(seconds(5));

    world.cluster.network().cut(a.id(), b.id(), Cut.DROPS);
    world.cluster.network().cut(b.id(), a.id(), Cut.DROPS);
    pass(seconds(5));

    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).isOne();
    assertThat(holder(c, 21)).isEqualTo(hold);
    beOutOfDisk();
    itEndsWell();
  }

  @Test
  void butNotWhenTheOthersRunOutOfDiskToo() {
    givenReplicas(3);
    beOutOfDisk(c);
    LogPoint end = status(c).end();
    String hold = hold(a, 1);

    beOutOfDisk(a, b, c);

    assertThat(holder(a, 1)).isEqualTo(hold);
    assertThat(status(c).end()).isEqualTo(end);
  }

  @Test
  void aShardKeepsItsOwnerAndItsFollowersIfMostRunOutOfDiskTogether() {
    givenReplicas(3);

    beOutOfDisk(a, b);
    holdSeats(a, 5);

    assertThat(status(a).isAtFullStrength()).isTrue();
  }

  @Test
  void aVoterThatIsSparedIsReplacedAndItsCopyIsFreed() {
    givenReplicasAndSpares(3, 1);
    beOutOfDisk(c);

    holdSeats(a, 5);

    await(() -> c.status(0).isEmpty());
    assertThat(record().voters()).containsExactlyInAnyOrder(a.replica(), b.replica(), d.replica());
    itEndsWell();
  }

  @Test
  void aVoterThatIsSparedTakesNoSnapshotThatWouldFreeNothing() {
    givenReplicas(3);
    holdSeats(a, 20);
    beOutOfDisk(c);
    LogPoint end = status(c).end();
    hold(a, 21);

    pass(8 * settings.repairGraceNanos());

    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isBetween(1L, 3L);
    assertThat(status(c).end()).isEqualTo(end);
    beOutOfDisk();
    itEndsWell();
    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).as("entries were enough").isZero();
  }

  @Test
  void aVotersSnapshotThatExhaustsItsDiskIsFinishedIfItFits() {
    cIsInTheMiddleOfItsSnapshot();

    beOutOfDisk(c);

    awaitNext(Moment.SNAPSHOT_INSTALLED);
    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isOne();
  }

  @Test
  void oneThatFillsItIsThrownAwayAndWaitsForMoreRoom() {
    cIsInTheMiddleOfItsSnapshot();
    c.drive().setFull(true);
    beOutOfDisk(c);

    c.drive().setFull(false);
    beOutOfDisk();
    pass(2 * settings.repairGraceNanos());
    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isOne();
    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).isZero();

    a.node().orElseThrow().replicator().onSpareBytes(c.id(), 1 << 20);
    itEndsWell();
  }

  @ParameterizedTest(name = "its shard needs it: {0}")
  @ValueSource(booleans = {false, true})
  void anOwnerWhoseDiskIsFullTakesNoWrite(boolean isNeeded) {
    givenReplicas(3);
    if (isNeeded) {
      b.kill();
    }
    a.drive().setFull(true);
    LogPoint end = status(a).end();

    assertUnanswered(ask(a, 1));

    assertThat(status(a).end()).isEqualTo(end);
    a.drive().setFull(false);
    itEndsWell();
  }

  @Test
  void fullFollowersStillTakeTheWritesThatWereUnderWay() {
    givenReplicas(3);
    List.of(b, c).forEach(each -> each.drive().setFull(true));

    String hold = hold(a, 1);

    assertThat(holder(b, 1)).isEqualTo(hold);
  }

  @Test
  void oneThatIsFarBehindTakesNothingButLetsItsShardBeRead() {
    settings = Tuning.with(settings, "batchBytes", 128);
    givenReplicas(3);
    c.kill();
    String hold = hold(a, 100);
    holdSeats(a, 20);
    c.drive().setFull(true);
    restart(c);
    LogPoint end = status(c).end();
    pass(seconds(1));

    b.kill();

    assertThat(holder(a, 100)).isEqualTo(hold);
    assertThat(status(c).end()).isEqualTo(end);
    c.drive().setFull(false);
    itEndsWell();
  }

  @Test
  void fullDisksStillLetAShardBeTakenOverAndRead() {
    givenReplicas(3);
    String hold = hold(a, 1);
    pass(seconds(5));
    machines().forEach(each -> each.drive().setFull(true));

    a.kill();
    awaitOwnerOtherThan(a);

    assertThat(holder(b, 1)).isEqualTo(hold);
  }

  @Test
  void anIdleShardIsNotAtFullStrengthWhileADiskHangs() {
    givenReplicas(3);

    c.node().orElseThrow().replicator().setDiskHung(true);
    pass(seconds(2));
    assertThat(status(a).isAtFullStrength()).isFalse();

    c.node().orElseThrow().replicator().setDiskHung(false);
    itEndsWell();
  }

  private void beShort(NodeId... nodes) {
    a.node().orElseThrow().replicator().giveNoCopiesTo(Set.of(nodes));
  }

  private void dIsInTheMiddleOfItsCopy() {
    settings = Tuning.with(Tuning.with(settings, "batchBytes", 128), "windowBytes", 4096L);
    settings = settings.withRepair(settings.repairGraceNanos(), 2_000);
    givenReplicasAndSpares(3, 1);
    holdSeats(a, 100);
    beginMove(a, b, d);
    awaitNext(Moment.SNAPSHOT_STAGED);
  }

  private void dsCopyWasCalledOffAWhileAgo() {
    dIsInTheMiddleOfItsCopy();
    c.destroy();
    beShortEverywhere(d);
    beOutOfDisk(d);

    beShortEverywhere(); // Its copy has been deleted.
    beOutOfDisk();
    pass(2 * settings.repairGraceNanos());
  }

  private void cIsInTheMiddleOfItsSnapshot() {
    settings = Tuning.with(Tuning.with(settings, "batchBytes", 128), "windowBytes", 4096L);
    settings = settings.withRepair(settings.repairGraceNanos(), 2_000);
    givenReplicas(3);
    holdSeats(a, 100);
    c.wipeDisk();
    restart(c);
    awaitNext(Moment.SNAPSHOT_STAGED);
  }

  private void beShortEverywhere(Machine... lacking) {
    tellAll(Replicator::giveNoCopiesTo, lacking);
  }

  private void tellAll(BiConsumer<Replicator, Set<NodeId>> word, Machine... about) {
    Set<NodeId> nodes = Set.copyOf(Stream.of(about).map(Machine::id).toList());
    machines().forEach(each -> each.node().ifPresent(it -> word.accept(it.replicator(), nodes)));
  }

  private void beOutOfDisk(Machine... exhausted) {
    tellAll(Replicator::callOffCopiesTo, exhausted);
    pass(seconds(1));
  }

  private void holdSeats(Machine node, int count) {
    IntStream.range(0, count).forEach(seat -> hold(node, seat));
    pass(seconds(5));
  }
}
