package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.FakeCoordinator;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.Rebuilder;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The coordinator loses all its disks, and is rebuilt from those of the nodes (R1 to R6). */
class RebuildStoriesTest extends Stories {
  @Test
  void aHoldThatOnlyOneSurvivorHasIsKeptThroughTwoRebuilds() {
    givenReplicas(3);
    coordinator().lose();
    partition(c);
    String first = hold(a, 14);
    a.wipeDisk();
    b.cutPower();
    healLinks();

    rebuildWithout();
    reopenWith(a, b, c);
    assertThat(holder(c, 14)).isEqualTo(first);
    String second = hold(a, 15);
    itEndsWell();

    coordinator().lose();
    rebuildWithout();
    assertThat(List.of(holder(a, 14), holder(a, 15))).containsExactly(first, second);
    assertThat(coordinator().generation().number()).isEqualTo(2);
    itEndsWell();
  }

  @Test
  void anEpochThatNoDiskHasHeardOfIsNotUsedAgain() {
    givenReplicas(3);
    loseCoordinator(a, b, c);
    coordinator().overrule(record().claimedBy(b.node().orElseThrow().replicator().self()));
    long unheardOf = record().epoch();
    coordinator().lose();
    heal();

    rebuildWithout();
    hold(a, 14);

    assertThat(record().epoch()).isGreaterThan(unheardOf);
    itEndsWell();
  }

  @Test
  void aNodeThatStillRunsHoldsTheRebuildUpAndARefusedRebuildBindsNobody() {
    givenReplicas(3);
    coordinator().lose();
    Stream.of(b, c).forEach(this::restartToWait);
    var rebuild = new Rebuilder(world.cluster, _ -> false);
    step(rebuild);
    step(rebuild);
    assertThat(rebuild.obstacle()).contains("there is no report from [a]");

    coordinator().turnUp();
    pass(seconds(1));
    hold(b, 14);
    itEndsWell();
  }

  @Test
  void aDiskThatHasPromisedRefusesTheOldCoordinatorAndTheRebuildCanBeRunAgain() {
    givenReplicas(3);
    String hold = hold(a, 14);
    coordinator().lose();
    machines().forEach(this::restartToWait);
    var cutShort = new Rebuilder(world.cluster, _ -> false);
    step(cutShort);
    cutShort.hear(a);
    cutShort.hear(b);

    coordinator().turnUp();
    pass(seconds(1));
    assertThat(machines()).filteredOn(Machine::isRunning).containsExactly(c);

    coordinator().lose();
    rebuildWithout();
    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void anOwnerThatWasOnlyPausedAndIsDeclaredLostConfirmsNothingMore() {
    givenReplicasAndSpares(3, 1);
    String hold = hold(a, 14);
    coordinator().lose();
    a.pause();
    rebuildWithout(a);
    reopenWith(a, b, c);
    assertThat(holder(b, 14)).isEqualTo(hold);
    hold(b, 15);

    a.resume();
    assertUnanswered(ask(a, 15), read(a, 15));
    a.destroy();
    itEndsWell();
  }

  @Test
  void aBarredNameIsStillBarredAndIsNotWaitedFor() {
    givenReplicasAndSpares(3, 1);
    c.destroy();
    coordinator().setState(c.id(), Member.State.BARRED);
    pass(seconds(1));
    coordinator().lose();

    rebuildWithout();

    assertThat(coordinator().roster().isBarred(c.id())).isTrue();
    itEndsWell();
  }

  @Test
  void formerVotersWithStaleCopiesDoNotOutvoteThePresentOnes() {
    givenReplicasAndSpares(3, 2);
    b.kill();
    move(a, c, d);
    c.kill();
    move(a, d, e);
    String hold = hold(a, 14);
    coordinator().lose();
    a.destroy();

    rebuildPastReplacedVotersWithout(a);
    reopenWith(a, d, e);

    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** Without R2, a and d would go on alone, and b and c would then pass for the whole shard. */
  @Test
  void theOldVotersAreNotDismissedBehindTheirBacks() {
    givenReplicasAndSpares(3, 1);
    loseCoordinator(b, c);
    withhold(from(a).and(to(b).or(to(c))).and(any(Message.WithRecord.class)));
    beginMove(a, b, d);
    awaitNext(Moment.CHANGE_JOINT);
    pass(seconds(1));
    partition(a, d);
    Errand hold = ask(a, 14);
    pass(seconds(2));
    assertThat(hold.outcome()).isEmpty();

    coordinator().lose();
    Stream.of(a, d).forEach(Machine::destroy);
    heal();
    rebuildWithout(a, d);
    reopenWith(a, b, c);

    assertThat(holder(b, 14)).isNull();
  }

  @Test
  void aChangeOfVotersThatWasUnderWayIsFinishedAfterwards() {
    givenReplicasAndSpares(3, 1);
    String hold = hold(a, 14);
    beginMove(a, b, d);
    await(() -> !status(a).record().next().isEmpty());
    coordinator().lose();
    pass(seconds(1));

    rebuildWithout();
    assertThat(record().next()).isNotEmpty();
    await(() -> !record().isChanging());

    assertThat(record().voters()).containsExactly(a.replica(), b.replica(), d.replica());
    assertThat(holder(d, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void noMarkFromBeforeProvesADiskSoAllVotersMustAnswer() {
    givenReplicas(3);
    coordinator().lose();

    partition(a);
    rebuildWithout();

    assertUnanswered(read(b, 14));
    itEndsWell();
  }

  @Test
  void withAMajorityGoneTheShardStaysShutEvenIfTheirDisksAreFoundAfterwards() {
    givenReplicas(3);
    String hold = hold(a, 14);
    coordinator().lose();
    List<DataFolder> unmounted = List.of(a.folder().image(), b.folder().image());
    Stream.of(a, b).forEach(Machine::wipeDisk);

    rebuildWithout();
    Stream.of(a, b).forEach(Machine::cutPower);
    a.restoreDisk(unmounted.getFirst());
    b.restoreDisk(unmounted.getLast());
    Stream.of(a, b).forEach(Machine::start);
    pass(seconds(1));
    assertUnanswered(read(c, 14));

    acceptLoss(a, b, c);
    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aRebuildUnderWhichNobodyServedDoesNotOutrankTheDisksThatItMissed() {
    String hold = givenARebuildThatMissedThePresentVoters();

    coordinator().lose();
    rebuildPastReplacedVotersWithout();

    assertThat(record().members()).containsExactly(a.id(), d.id(), e.id());
    reopenWith(a, d, e);
    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aCopyThatARebuildLeftOutIsKeptUntilAnOwnerServes() {
    String hold = givenARebuildThatMissedThePresentVoters();
    restartToWait(e);
    pass(seconds(1));

    acceptLoss(b, c, e);

    assertThat(holder(b, 14)).isEqualTo(hold);
    await(() -> d.status(0).isEmpty());
    itEndsWell();
  }

  /** Every disk that knew of c's new disk is gone, so this looks like the loss of a's alone. */
  @Test
  void aReplacedDiskThatIsPutBackDoesNotPassForCurrent() {
    givenReplicas(3);
    DataFolder replaced = c.folder().image();
    b.cutPower();
    c.wipeDisk();
    c.start();
    await(() -> record().voters().contains(c.replica()));
    String hold = hold(a, 14);

    coordinator().lose();
    c.cutPower();
    DataFolder latest = c.folder().image();
    c.restoreDisk(replaced);
    a.destroy();
    rebuildWithout(a);
    assertUnanswered(read(b, 14));

    c.cutPower();
    c.restoreDisk(latest);
    c.start();
    reopenWith(a, b, c);
    assertThat(holder(b, 14)).isEqualTo(hold);
  }

  @Test
  void aNodeThatWasDeclaredLostIsTakenBackOnTheOperatorsWord() {
    givenReplicas(3);
    a.kill();
    String hold = hold(b, 14);
    coordinator().lose();
    c.kill();
    rebuildWithout(c);
    assertUnanswered(read(b, 14));

    coordinator().lose();
    machines().forEach(this::restartToWait);
    var rebuild = new Rebuilder(world.cluster, _ -> false);
    step(rebuild);
    assertThat(rebuild.obstacle().orElseThrow()).contains("[c] had been declared lost");
    rebuild.vouchFor(c);
    step(rebuild);
    step(rebuild);
    await(() -> c.node().isPresent());

    assertThat(holder(c, 14)).isEqualTo(hold);
    assertThat(record().lossEpoch()).isZero();
    itEndsWell();
  }

  @Test
  void aNodeThatIsFoundAfterItsShardWentOnUndoesNothingAndStaysUnbarred() {
    omniscient = false;
    givenReplicas(3);
    String before = hold(a, 14);
    pass(seconds(1));
    coordinator().lose();
    a.kill();
    rebuildWithout(a);
    reopenWith(a, b, c);
    String since = hold(b, 15);

    coordinator().lose();
    machines().forEach(this::restartToWait);
    var rebuild = new Rebuilder(world.cluster, _ -> false);
    rebuild.vouchFor(a);
    step(rebuild);
    step(rebuild);
    await(() -> a.node().isPresent());
    assertThat(List.of(holder(a, 14), holder(a, 15))).containsExactly(before, since);

    coordinator().lose();
    rebuildWithout();
    assertThat(coordinator().roster().isBarred(a.id())).isFalse();
    assertThat(List.of(holder(a, 14), holder(a, 15))).containsExactly(before, since);
    itEndsWell();
  }

  /** The seeds keep the coordinator until every founder has saved its first copies. */
  @Test
  void aFounderThatHasSavedNothingCostsNoWriteInARebuild() {
    givenMachines(3, 3, 0);
    c.drive().stall();
    machines().forEach(Machine::start);
    pass(seconds(1));
    c.cutPower();
    c.drive().carryOn();
    givenTheShow();
    String hold = hold(a, 14);
    coordinator().lose();

    rebuildWithout();
    reopenWith(a, b, c);

    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void repairGivesNothingToANodeThatMayBeRunningWithoutItsVolume() {
    shards = 4;
    givenNodes(4, 3, 0);
    coordinator().lose();
    d.wipeDisk();
    rebuildWithout();
    pass(seconds(2));
    List<ShardMetadata> open =
        coordinator().records().stream().filter(it -> !it.provisional()).toList();
    assertThat(open).isNotEmpty().noneMatch(it -> it.members().contains(d.id()));

    c.kill();
    pass(4 * settings.repairGraceNanos());

    assertThat(open).noneMatch(it -> coordinator().record(it.shard()).members().contains(d.id()));
  }

  /** The disks that reported may be too old to know that e's volume holds anything. */
  @Test
  void repairGivesNothingToAnEmptyNodeThatNoRecordNames() {
    shards = 4;
    givenMachines(5, 3, 1);
    Stream.of(a, b, c, d).forEach(Machine::start);
    givenTheShow();
    coordinator().lose();
    d.wipeDisk();
    rebuildWithout();
    pass(seconds(2));
    assertThat(coordinator().records()).anyMatch(it -> !it.provisional());

    c.kill();
    pass(4 * settings.repairGraceNanos());

    assertThat(coordinator().records()).noneMatch(it -> it.members().contains(e.id()));
  }

  /** Returns a hold that only d and e have. Their volumes are mounted again after the rebuild. */
  private String givenARebuildThatMissedThePresentVoters() {
    givenReplicasAndSpares(3, 2);
    b.kill();
    move(a, c, d);
    c.kill();
    move(a, d, e);
    String hold = hold(a, 14);
    pass(seconds(1));
    coordinator().lose();
    a.destroy();
    List<DataFolder> unmounted = List.of(d.folder().image(), e.folder().image());
    Stream.of(d, e).forEach(Machine::wipeDisk);

    rebuildPastReplacedVotersWithout(a);
    assertThat(record().members()).doesNotContain(e.id());
    Stream.of(d, e).forEach(Machine::cutPower);
    d.restoreDisk(unmounted.getFirst());
    e.restoreDisk(unmounted.getLast());
    Stream.of(d, e).forEach(Machine::start);
    pass(seconds(1));
    return hold;
  }

  @Test
  void replacedVotersDoNotReopenAShardOnceANodeHasFoundTheCoordinatorRolledBack() {
    String hold = replaceTwoVotersAndRollTheCoordinatorBack();

    d.start();
    pass(seconds(1));
    Stream.of(b, c).forEach(Machine::start);
    pass(seconds(5));

    assertThat(d.folder().open().shardsHeld()).containsExactly(0);
    assertThat(machines()).noneMatch(Machine::isRunning);
    coordinator().lose();
    rebuildPastReplacedVotersWithout();
    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void theOnlyGoodCopiesAreNotDeletedOnTheWordOfARolledBackCoordinator() {
    String hold = replaceTwoVotersAndRollTheCoordinatorBack();
    a.wipeDisk();

    Stream.of(d, e).forEach(Machine::start);
    pass(seconds(5));

    coordinator().lose();
    rebuildPastReplacedVotersWithout();
    reopenWith(a, d, e);
    assertThat(holder(d, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** By R2, any majority of the old voters includes one that saw the change begin. Here it is c. */
  @Test
  void replacedVotersThatStartFirstUnderARolledBackCoordinatorServeNothing() {
    String hold = replaceTwoVotersAndRollTheCoordinatorBack();
    b.start();
    await(() -> b.node().isPresent());
    assertUnanswered(read(b, 14));

    c.start();
    pass(seconds(5));

    assertThat(machines()).noneMatch(Machine::isRunning);
    coordinator().lose();
    rebuildPastReplacedVotersWithout();
    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** Leaves every node stopped, and returns a hold that only a, d and e have. */
  private String replaceTwoVotersAndRollTheCoordinatorBack() {
    givenReplicasAndSpares(3, 2);
    List<ShardMetadata> old = coordinator().records();
    b.kill();
    move(a, c, d);
    c.kill();
    move(a, d, e);
    String hold = hold(a, 14);
    machines().forEach(Machine::kill);
    pass(seconds(1));
    coordinator().rollBackTo(old);
    return hold;
  }

  /** R7: the shard waits for an operator's word, which the checks take for no excuse. */
  private void reopenWith(Machine... voters) {
    pass(seconds(5));
    assertThat(world.cluster.service(0)).isEmpty();
    acceptLoss(voters);
  }

  private FakeCoordinator coordinator() {
    return world.cluster.coordinator();
  }

  private void rebuildWithout(Machine... lost) {
    rebuild(_ -> {}, lost);
  }

  /** Some voter never heard that it was replaced, so the operator must vouch for the disks. */
  private void rebuildPastReplacedVotersWithout(Machine... lost) {
    rebuild(
        rebuild -> {
          step(rebuild);
          assertThat(rebuild.obstacle()).get().asString().contains("may have two histories");
          machines().stream()
              .filter(it -> it.isRunning() && !List.of(lost).contains(it))
              .forEach(rebuild::vouchFor);
        },
        lost);
  }

  /** Restarts all other nodes, and runs the command until the coordinator is back. */
  private void rebuild(Consumer<Rebuilder> first, Machine... lost) {
    List<Machine> living =
        machines().stream().filter(it -> !it.isDestroyed() && !List.of(lost).contains(it)).toList();
    living.forEach(this::restartToWait);
    var rebuild = new Rebuilder(world.cluster, List.of(lost)::contains);
    first.accept(rebuild);
    step(rebuild);
    step(rebuild);
    assertThat(rebuild.obstacle()).isEmpty();
    assertThat(coordinator().isLost()).isFalse();
    await(() -> living.stream().allMatch(machine -> machine.node().isPresent()));
  }

  private void restartToWait(Machine machine) {
    machine.kill();
    machine.start();
  }

  private void step(Rebuilder rebuild) {
    machines().forEach(rebuild::hear);
    rebuild.advance();
  }
}
