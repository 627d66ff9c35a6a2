package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Disks that fail, and replicas that move. The numbers are those of simulator/known-bugs.md. */
class ReplicaStoriesTest extends Stories {
  /** 4. */
  @Test
  void deletingACopyDoesNotDeleteItsFence() {
    givenReplicasAndSpares(3, 3);
    loseCoordinator(a);
    a.pause();
    withhold(to(a).and(any(Message.WithRecord.class)));
    withhold(to(a).and(frame -> frame.bytes()[0] == Forwarder.PROTOCOL));
    awaitOwnerOtherThan(a);
    // A new owner begins no move while it is noting its fork in the record.
    insist(owner(), it -> it.move(0, List.of(d.replica(), e.replica(), f.replica())));
    awaitNext(Moment.CHANGE_SETTLED);
    pass(seconds(1));
    restart(b);
    restart(c);
    String hold = hold(d, 14);

    // Its old followers hold nothing now, and it shows them a record that says they should.
    a.resume();

    assertUnanswered(ask(a, 14));
    assertThat(b.status(0)).isEmpty();
    itEndsWell();
    assertThat(holder(a, 14)).isEqualTo(hold);
  }

  /** 8. */
  @Test
  void aLateOrderToRemoveACopyIsIgnoredOnceItHasBeenAddedAgain() {
    givenReplicasAndSpares(3, 1);
    String hold = hold(a, 14);
    Withheld removal = withhold(to(c).and(any(Message.MetadataUpdate.class)));
    move(a, b, d);
    removal.stop();
    move(a, b, c);

    removal.release();
    pass(seconds(1));

    assertThat(removal.frames).isNotEmpty();
    a.destroy();
    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** 8, the other way round. */
  @Test
  void aLateSnapshotDoesNotBringARemovedCopyBack() {
    givenReplicasAndSpares(3, 1);
    Withheld snapshot = withhold(any(Message.SnapshotPart.class));
    beginMove(a, b, d);
    await(() -> !snapshot.frames.isEmpty());
    beginMove(a, c, b);
    awaitNext(Moment.REPLICA_DROPPED);

    snapshot.release();
    pass(seconds(1));

    assertThat(d.status(0)).isEmpty();
    assertThat(world.story.countOf(Moment.SNAPSHOT_INSTALLED)).isZero();
    itEndsWell();
  }

  /** 9. */
  @Test
  void aPowerCutInTheMiddleOfATruncationLeavesNoMixedLog() {
    givenReplicas(3);
    partition(a);
    IntStream.range(0, 5).forEach(seat -> ask(a, seat));
    String hold = hold(awaitOwnerOtherThan(a), 14);
    heal();

    awaitNext(Moment.TAIL_TRUNCATED);
    a.cutPower();

    itEndsWell();
    owner().kill();
    assertThat(holder(a, 14)).isEqualTo(hold);
  }

  /** 13. */
  @Test
  void aRebootedFollowerCountsForNothingUntilItHasCaughtUp() {
    givenReplicas(3);
    c.cutPower();
    hold(a, 14);
    pass(seconds(1));
    Withheld catchUp = withhold(to(c).and(entries()));
    restart(c);
    pass(seconds(1));

    b.kill();
    Errand read = read(a, 14);
    assertUnanswered(read);
    assertThat(status(c).trust()).isEqualTo(Trust.UNPROVEN);

    catchUp.stop();
    assertThat(answer(read).status()).isEqualTo(200);
    itEndsWell();
  }

  /** 14. */
  @Test
  void aNewcomerThatIsWipedWhileItsPromotionIsOnItsWayDoesNotCount() {
    givenReplicasAndSpares(3, 1);
    String hold = hold(a, 14);
    Withheld seed = withhold(to(d).and(any(Message.SnapshotPart.class)));
    beginMove(a, b, d);
    awaitNext(Moment.CHANGE_PLANNED);
    pass(millis(500)); // The owner hears that its plan was written, and can propose the next step.
    loseCoordinator(a);
    seed.release();
    pass(seconds(1));
    d.wipeDisk();
    withhold(to(d).and(any(Message.SnapshotPart.class)));
    restart(d);

    regainCoordinator(a);
    awaitNext(Moment.CHANGE_SETTLED);
    b.kill();

    assertUnanswered(ask(a, 15));
    itEndsWell();
    assertThat(holder(d, 14)).isEqualTo(hold);
  }

  /** 15. */
  @Test
  void anOwnerThatComesBackWithoutItsTailDoesNotCutTheOthers() {
    givenReplicas(3);
    c.kill();
    DataFolder withoutTail = a.folder().image();
    String hold = hold(a, 14);

    b.pause();
    a.cutPower();
    a.restoreDisk(withoutTail);
    restart(a);
    restart(c);
    assertUnanswered(read(a, 14));

    b.resume();
    assertThat(holder(a, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** 19. */
  @Test
  void aFollowerAcknowledgesNothingThatItHasNotSynced() {
    givenReplicas(3);
    c.kill();
    b.drive().stall();

    Errand hold = ask(a, 14);

    assertUnanswered(hold);
    assertThat(status(b).end()).as("it has the entry in memory").isEqualTo(status(a).end());
    b.cutPower();
    itEndsWell();
  }

  /** 20. */
  @Test
  void aMinorityThatHasLostAShardCannotGetItDeleted() {
    givenReplicasAndSpares(3, 1);
    String hold = hold(a, 14);

    a.wipeDisk();
    b.pause();
    c.pause();
    restart(a);
    pass(2 * settings.repairGraceNanos());

    assertThat(record().members()).containsExactlyInAnyOrder(a.id(), b.id(), c.id());
    itEndsWell();
    assertThat(holder(a, 14)).isEqualTo(hold);
  }

  /** 21. */
  @Test
  void flippedBitsAndCutFilesOnAMinorityLoseNothing() {
    givenReplicas(5);
    d.kill();
    e.kill();
    List<String> holds = IntStream.range(0, 20).mapToObj(seat -> hold(a, seat)).toList();

    machines().forEach(Machine::cutPower);
    a.damageDisk("a flipped bit", disk -> disk.damageLog(new Dice(1), true));
    b.damageDisk("a cut file", disk -> disk.damageLog(new Dice(2), false));
    List.of(a, b, d, e).forEach(this::restart);
    assertUnanswered(read(a, 19));

    itEndsWell();
    assertThat(IntStream.range(0, 20).mapToObj(seat -> holder(a, seat))).isEqualTo(holds);
  }

  /** 22. */
  @Test
  void oldAndNewVotersCannotEachFormAMajorityOfTheirOwn() {
    givenReplicasAndSpares(3, 1);
    beginMove(a, b, d);
    awaitNext(Moment.CHANGE_JOINT);

    // a has yet to hear that its change was made. b and d know of it.
    loseCoordinator(a);
    partition(a, c);

    assertUnanswered(ask(a, 14), ask(b, 14));
    a.kill();
    itEndsWell();
  }

  /** A6: later owners ask only the members whether any still takes itself for the owner. */
  @Test
  void aCutOffOwnerKeepsItsSeatForAsLongAsItCouldSendACall() {
    givenReplicasAndSpares(3, 1);
    loseCoordinator(a);
    partition(a);
    awaitOwnerOtherThan(a);
    long takenOverAt = world.scheduler.now();

    insist(owner(), it -> it.move(0, List.of(b.replica(), c.replica(), d.replica())));
    await(() -> !record().members().contains(a.id()));

    assertThat(world.scheduler.now() - takenOverAt).isBetween(millis(3500), millis(4000));
    itEndsWell();
  }
}
