package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.micros;
import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of the disks that come back are taken for old, and which are not (D2, D9). */
class OldDiskStoriesTest extends Stories {
  @Test
  void volumesThatWereMissingForOneRunReopenTheirShard() {
    givenReplicas(3);
    String hold = hold(a, 14);
    machines().forEach(Machine::cutPower);
    List<DataFolder> volumes = images();
    b.wipeDisk();
    c.wipeDisk();
    machines().forEach(Machine::start);
    assertUnanswered(read(a, 14));

    b.restoreDisk(volumes.get(1));
    c.restoreDisk(volumes.get(2));
    machines().forEach(Machine::start);
    await(() -> world.cluster.service(0).isPresent());

    assertThat(holder(a, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aShardStaysShutIfAllItsDisksAreFromAnEarlierRun() {
    omniscient = false;
    givenReplicas(3);
    machines().forEach(Machine::cutPower);
    List<DataFolder> snapshots = images();
    machines().forEach(Machine::start);
    await(() -> world.cluster.service(0).isPresent());
    hold(a, 14);

    rebootOn(snapshots);

    assertStaysShut();
  }

  @ParameterizedTest(name = "from an earlier run: {0}")
  @ValueSource(booleans = {false, true})
  void oldDisksAreStillKnownAfterARunOnOthers(boolean fromAnEarlierRun) {
    omniscient = false;
    givenReplicas(3);
    List<DataFolder> snapshots = images();
    if (fromAnEarlierRun) {
      machines().forEach(this::restart);
      await(() -> world.cluster.service(0).isPresent());
    }
    hold(a, 14);
    pass(seconds(fromAnEarlierRun ? 0 : 6));
    machines().forEach(Machine::wipeDisk);
    machines().forEach(Machine::start);
    pass(seconds(6));

    rebootOn(snapshots);

    assertStaysShut();
  }

  @Test
  void anOldDiskIsKnownAgainAfterARunThatSavedNoVerdict() {
    givenReplicas(3);
    c.cutPower();
    DataFolder snapshot = c.folder().image();
    restart(c);
    c.cutPower();
    c.restoreDisk(snapshot);
    partition(c);
    c.drive().stall();
    c.start();
    pass(seconds(1));
    c.cutPower();
    c.drive().carryOn();

    restart(c);

    assertThat(status(c).trust()).isEqualTo(Trust.LOST);
    itEndsWell();
  }

  @Test
  void disksWhoseNodesDiedWhileStartingAreNotTakenForOld() {
    givenReplicas(3);
    String hold = hold(a, 14);
    for (int start = 0; start < 3; start++) {
      machines().forEach(Machine::cutPower);
      machines().forEach(machine -> machine.drive().stall());
      machines().forEach(Machine::start);
      pass(seconds(1));
    }
    machines().forEach(Machine::cutPower);

    itEndsWell();
    assertThat(holder(a, 14)).isEqualTo(hold);
  }

  @Test
  void norIsOneThatWasGivenAnotherShardBeforeItsFirstCheckpoint() {
    shards = 2;
    givenReplicasAndSpares(3, 1);
    move(a, b, d);
    c.kill();
    c.drive().stall();
    c.start();
    pass(millis(100));
    beginMove(a, b, c);
    pass(seconds(1));

    c.cutPower();
    c.drive().carryOn();
    partition(c);
    restart(c);

    assertThat(c.status(1).orElseThrow().trust()).isEqualTo(Trust.UNPROVEN);
    itEndsWell();
  }

  @Test
  void aNodeKeepsItsVoteWheneverItIsKilledWhileItStarts() {
    givenReplicas(3);
    String hold = hold(a, 14);
    pass(seconds(1));
    b.kill();
    partition(b);

    boolean started = false;
    for (long lifeNanos = 0; !started; lifeNanos += micros(50)) {
      b.start();
      pass(lifeNanos);
      started = b.node().isPresent();
      b.kill();
    }
    a.kill();
    healLinks();
    b.start();

    assertThat(holder(awaitOwnerOtherThan(a), 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aShardStaysShutIfAllItsDisksGoBackBySomeSeconds() {
    omniscient = false;
    givenReplicas(3);
    List<DataFolder> snapshots = images();
    hold(a, 14);
    pass(seconds(6));

    rebootOn(snapshots);

    assertStaysShut();
  }

  @Test
  @KnownBug("025-all-disks-rolled-back")
  void aShardStaysShutIfAllItsDisksGoBackWhileTheCoordinatorHearsNothing() {
    omniscient = false;
    givenReplicas(3);
    loseCoordinator(a, b, c);
    List<DataFolder> snapshots = images();
    hold(a, 14);

    rebootOn(snapshots);
    heal();

    assertStaysShut();
  }

  private void assertStaysShut() {
    pass(seconds(10));
    assertThat(machines()).allSatisfy(it -> assertThat(status(it).trust()).isEqualTo(Trust.LOST));
    assertThat(world.cluster.service(0)).isEmpty();
  }

  private List<DataFolder> images() {
    return machines().stream().map(machine -> machine.folder().image()).toList();
  }

  private void rebootOn(List<DataFolder> images) {
    machines().forEach(Machine::cutPower);
    for (int i = 0; i < images.size(); i++) {
      machines().get(i).restoreDisk(images.get(i));
    }
    machines().forEach(Machine::start);
  }
}
