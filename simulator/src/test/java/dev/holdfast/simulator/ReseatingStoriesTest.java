package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.world.Machine;
import org.junit.jupiter.api.Test;

/** The owner asks for a seat for c's new disk, and c changes its disk again before that arrives. */
class ReseatingStoriesTest extends Stories {
  private String hold;
  private DataFolder seated;

  @Test
  void aShardSurvivesItsOwnersDiskThoughALateReseatingNamesADiskThatHasGoneAgain() {
    givenAReseatingOnItsWay();
    catchUpOn(seated);

    loseCoordinator(b, c);
    a.cutPower();
    a.wipeDisk();
    letItArrive();
    heal();
    a.start();
    pass(seconds(10));

    assertThat(world.cluster.service(0)).isPresent();
    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aWriteThatOnlyTheOwnerAndTheReturnedDiskHadSurvivesToo() {
    givenAReseatingOnItsWay();
    catchUpOn(seated);
    partition(b);
    String later = hold(a, 15);

    loseCoordinator(b, c);
    a.cutPower();
    a.wipeDisk();
    letItArrive();
    heal();
    a.start();

    assertThat(holder(awaitOwnerOtherThan(a), 15)).isEqualTo(later);
    itEndsWell();
  }

  @Test
  void anOwnerThatNeverHearsTheLaterRunAsksOnlyOnce() {
    givenAReseatingOnItsWay();
    partition(c);
    startOn(seated);

    letItArrive();
    long version = record().version();
    pass(seconds(5));

    assertThat(record().version()).isEqualTo(version);
    assertThat(record().voters()).contains(c.replica());
    hold(a, 15);
    itEndsWell();
  }

  @Test
  void aDiskThatWasRefusedGetsTheSeatIfItComesBack() {
    givenAReseatingOnItsWay();
    c.cutPower();
    DataFolder refused = c.folder().image();
    catchUpOn(seated);
    letItArrive();
    assertThat(record().voters()).contains(c.replica());

    catchUpOn(refused);

    assertThat(record().voters()).contains(c.replica());
    itEndsWell();
  }

  @Test
  void aMereRestartOnTheNewDiskCostsItNoSeat() {
    givenAReseatingOnItsWay();
    partition(c);
    restart(c);

    letItArrive();

    assertThat(record().voters()).contains(c.replica());
    itEndsWell();
  }

  private void givenAReseatingOnItsWay() {
    givenReplicas(3);
    hold = hold(a, 14);
    loseCoordinator(a);
    c.cutPower();
    seated = c.folder().image();
    c.wipeDisk();
    c.start();
    awaitTrust(c);
  }

  private void letItArrive() {
    long version = record().version();
    regainCoordinator(a);
    await(() -> record().version() > version);
  }

  private void catchUpOn(DataFolder disk) {
    startOn(disk);
    awaitTrust(c);
  }

  private void startOn(DataFolder disk) {
    c.cutPower();
    c.restoreDisk(disk);
    restart(c);
  }

  private void awaitTrust(Machine machine) {
    await(() -> machine.status(0).filter(it -> it.trust() == Trust.TRUSTED).isPresent());
    pass(seconds(1));
  }
}
