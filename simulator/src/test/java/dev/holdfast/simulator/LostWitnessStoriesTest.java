package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.ShardRecord;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.FakeCoordinator;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.Rebuilder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The coordinator forgets, and so do the disks that would have told on it (D7, R7). */
class LostWitnessStoriesTest extends Stories {
  @BeforeEach
  void judgeByAnswersAlone() {
    omniscient = false;
  }

  @Test
  void aSecondHistoryThatHasOvertakenTheTrueOneDoesNotGetItsCopiesDeleted() {
    moveOnAndPutTheFirstVotersBack();
    long reached =
        coordinator().history(0).stream().mapToLong(ShardRecord::version).max().orElse(0);
    await(() -> world.cluster.service(0).isPresent());
    while (record().version() <= reached) {
      restart(owner());
      pass(seconds(2));
    }

    Stream.of(d, e).forEach(Machine::start);
    pass(seconds(5));

    assertThat(List.of(d, e)).allMatch(it -> it.folder().open().shardsHeld().contains(0));
    assertThat(machines()).noneMatch(Machine::isRunning);
  }

  @Test
  void aRollbackThatHasChangedNoRecordCostsNothing() {
    givenReplicas(3);
    Runnable rollBack = coordinator().snapshot();
    String hold = hold(a, 14);
    pass(seconds(6));
    machines().forEach(Machine::cutPower);

    rollBack.run();
    machines().forEach(Machine::start);
    await(() -> b.node().isPresent());

    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  @KnownBug("020-a-rolled-back-coordinator")
  void aShardDoesNotServeOldDataWhileEveryNodeThatKnowsBetterIsDown() {
    String hold = moveOnAndPutTheFirstVotersBack();

    assertShutOrHeldBy(hold);
  }

  @Test
  @KnownBug("024-replaced-disks-in-a-rebuild")
  void aRebuildFromOldDisksAloneDoesNotServeOldData() {
    givenReplicas(3);
    List<DataFolder> old = imagesOf(a, b, c);
    String hold = hold(a, 14);
    pass(seconds(6));
    coordinator().lose();

    rebootOn(old);
    var rebuild = new Rebuilder(world.cluster, _ -> false);
    for (int step = 0; step < 2; step++) {
      machines().forEach(rebuild::hear);
      rebuild.advance();
    }

    assertShutOrHeldBy(hold);
  }

  /** Returns a hold that only d and e still have. They are down, and all else has gone back. */
  private String moveOnAndPutTheFirstVotersBack() {
    givenReplicasAndSpares(3, 2);
    Runnable rollBack = coordinator().snapshot();
    List<DataFolder> old = imagesOf(a, b, c);
    move(a, c, d);
    move(a, d, e);
    String hold = hold(a, 14);
    pass(seconds(6));
    machines().forEach(Machine::cutPower);
    rollBack.run();
    rebootOn(old);
    return hold;
  }

  private void assertShutOrHeldBy(String hold) {
    pass(seconds(2));
    Errand read = read(b, 14);
    pass(seconds(10));
    read.outcome()
        .ifPresent(it -> assertThat(it.json().required("hold").stringValue(null)).isEqualTo(hold));
  }

  private static List<DataFolder> imagesOf(Machine... machines) {
    return Stream.of(machines).map(machine -> machine.folder().image()).toList();
  }

  private void rebootOn(List<DataFolder> images) {
    List<Machine> first = machines().subList(0, images.size());
    first.forEach(Machine::cutPower);
    for (int i = 0; i < images.size(); i++) {
      first.get(i).restoreDisk(images.get(i));
    }
    first.forEach(Machine::start);
  }

  private FakeCoordinator coordinator() {
    return world.cluster.coordinator();
  }
}
