package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An accepted loss (D4) rewrites history, and some forgotten disk may still hold the old one. */
class AcceptedLossStoriesTest extends Stories {
  @ParameterizedTest(name = "{0} holds since, with {1} bytes kept for those who lag")
  @CsvSource({"2, 1000000", "40, 1000000", "2, 0", "40, 0"})
  void aReplicaThatReturnsWithWritesThatWereGivenUpStartsAfresh(int holdsSince, long retained) {
    omniscient = false; // The oracle does not forgive a loss.
    settings = Tuning.with(settings, "retainedBytesMax", retained);
    settings = Tuning.with(settings, "checkpointBytes", 1024L);
    givenReplicasAndSpares(3, 3);
    DataFolder old = c.folder().image();
    writeWhatWillBeLost();
    b.kill();
    move(a, c, d);

    for (Machine lost : List.of(a, d)) {
      lost.destroy();
      world.cluster.coordinator().setState(lost.id(), Member.State.BARRED);
    }
    c.restoreDisk(old);
    c.start();
    // f lags, so that the new owner keeps its entries for as long as it may.
    withhold(to(f).and(entries()));
    acceptLoss(c, e, f);
    await(() -> world.cluster.service(0).isPresent());
    pass(seconds(1));

    // b is a member again before it has heard that it ever was not.
    beginMove(c, e, b);
    List<String> holds = IntStream.range(0, holdsSince).mapToObj(seat -> hold(c, seat)).toList();
    pass(seconds(1));
    b.start();
    awaitNext(Moment.CHANGE_SETTLED);
    pass(seconds(1));
    c.node().orElseThrow().post(node -> node.replicator().handOver(0, b.id()));

    assertThat(awaitOwnerOtherThan(c)).isSameAs(b);
    assertThat(IntStream.range(0, holdsSince).mapToObj(seat -> holder(b, seat))).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void butOnlyOnceTheCoordinatorItselfHasToldItOfTheLoss() {
    omniscient = false;
    givenReplicasAndSpares(3, 3);
    DataFolder old = c.folder().image();
    writeWhatWillBeLost();
    pass(seconds(1));
    loseCoordinator(b);
    partition(b);
    LogPoint end = status(b).end();
    move(a, c, d);
    for (Machine lost : List.of(a, d)) {
      lost.destroy();
      world.cluster.coordinator().setState(lost.id(), Member.State.BARRED);
    }
    c.restoreDisk(old);
    c.start();
    withhold(to(f).and(entries())); // So b is offered entries, and no snapshot, which waits too.
    acceptLoss(c, e, f);
    await(() -> world.cluster.service(0).isPresent());
    pass(seconds(1)); // No move begins while the owner is still seating its disk.
    beginMove(c, e, b);
    IntStream.range(0, 40).forEach(seat -> hold(c, seat));

    healLinks();
    pass(seconds(10));

    assertThat(b.status(0).map(ShardStatus::end)).contains(end);
    assertThat(status(b).record().epoch()).isEqualTo(record().epoch());
    regainCoordinator(b);
    await(() -> b.status(0).filter(it -> it.end().epoch() == record().epoch()).isPresent());
    itEndsWell();
  }

  @ParameterizedTest(name = "{0} holds since")
  @CsvSource({"2", "40"})
  void aKillDoesNotBringBackTheWritesThatWereGivenUpInPlaceOfLaterOnes(int holdsSince) {
    omniscient = false;
    givenReplicasAndSpares(3, 3);
    writeWhatWillBeLost();
    b.kill();
    move(a, c, d);
    for (Machine lost : List.of(a, d)) {
      lost.destroy();
      world.cluster.coordinator().setState(lost.id(), Member.State.BARRED);
    }
    c.wipeDisk();
    world.offices.remove(show);
    c.start();
    withhold(to(f).and(entries())); // So b can be refilled by entries alone, with no snapshot.
    acceptLoss(c, e, f);
    await(() -> world.cluster.service(0).isPresent());
    show = world.addShow("encore", 1000, 0, 3_600_000);
    answer(show.create(() -> {}).persist());
    beginMove(c, e, b);
    IntStream.range(0, holdsSince).forEach(seat -> hold(c, seat));
    b.start();
    awaitNext(Moment.CHANGE_SETTLED);
    pass(seconds(1));
    partition(e);
    String hold = hold(c, 99);

    c.kill();
    b.folder().loseAllUnsyncedInCrashes();
    restart(b);
    healLinks();

    assertThat(holder(awaitOwnerOtherThan(c), 99)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void anAcceptedLossDoesNotExcuseTheLossOfTheCopyThatWasLeft() {
    givenReplicas(3);
    String hold = hold(a, 14);
    pass(seconds(1)); // The followers' disks may have been the majority, ahead of the owner's own.
    machines().forEach(Machine::kill);
    List.of(b, c).forEach(Machine::wipeDisk);
    machines().forEach(Machine::start);
    assertUnanswered(read(a, 14));

    acceptLoss(a, b, c);
    a.cutPower();
    DataFolder volume = a.folder().image();
    a.wipeDisk();
    a.start();
    assertUnanswered(read(b, 14));

    a.restoreDisk(volume);
    a.start();
    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @ParameterizedTest(name = "{0} ms later")
  @ValueSource(ints = {1, 2, 4, 8, 16, 32, 64, 128, 256, 512})
  void theCopyThatWasLeftMayVanishAtAnyMomentOfTheReopening(int millisLater) {
    givenReplicas(3);
    String hold = hold(a, 14);
    pass(seconds(1));
    machines().forEach(Machine::kill);
    List.of(b, c).forEach(Machine::wipeDisk);
    machines().forEach(Machine::start);
    pass(seconds(2));
    acceptLoss(a, b, c);
    pass(millis(millisLater));

    a.cutPower();
    DataFolder volume = a.folder().image();
    a.wipeDisk();
    a.start();
    Errand read = read(b, 14);
    pass(seconds(5));

    if (read.outcome().isEmpty()) {
      a.restoreDisk(volume);
      a.start();
    }
    assertThat(answer(read).json().required("hold").stringValue(null)).isEqualTo(hold);
  }

  @ParameterizedTest(name = "{0} ms later")
  @ValueSource(ints = {0, 2, 4, 8, 16, 64, 256})
  void aNewVoterMayLoseItsDiskAtAnyMomentOfTheReopening(int millisLater) {
    givenReplicasAndSpares(3, 1);
    String hold = hold(a, 14);
    pass(seconds(1));
    for (Machine lost : List.of(b, c)) {
      lost.destroy();
      world.cluster.coordinator().setState(lost.id(), Member.State.BARRED);
    }
    acceptLoss(a, d, c);
    pass(millis(millisLater));

    d.wipeDisk();
    d.start();

    assertThat(holder(a, 14)).isEqualTo(hold);
    hold(a, 15);
  }

  /** They go to a show that nobody asks about again. */
  private void writeWhatWillBeLost() {
    var doomed = world.addShow("doomed", 100, 0, 3_600_000);
    answer(doomed.create(() -> {}).persist());
    for (int seat = 0; seat < 10; seat++) {
      answer(doomed.hold("approved-" + seat, List.of(seat), null, true).sendTo(a));
    }
    pass(seconds(2));
    world.offices.remove(doomed);
  }
}
