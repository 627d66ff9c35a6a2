package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.recovery.Trust;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine goes back to a snapshot with its memory, so its mark fits its old disk (D2, D9). */
class RestoredMemoryStoriesTest extends Stories {
  @Test
  void aRestoredMarkDoesNotVouchForADiskThatIsBehindItsNotedProgress() {
    givenReplicas(3);

    assertThatAHoldOutlivesTheRestoreOfOneOfItsTwoCopies();
  }

  @Test
  @KnownBug("a-machine-restored-with-its-memory")
  void aRestoredMarkDoesNotVouchForADiskWhoseProgressTheCoordinatorNeverHeard() {
    omniscient = false;
    givenReplicas(3);
    loseCoordinator(b);

    assertThatAHoldOutlivesTheRestoreOfOneOfItsTwoCopies();
  }

  /** To b, c and the coordinator, this is a run in which the hold was never asked for. */
  @Test
  @KnownBug("a-machine-restored-with-its-memory")
  void norForOneThatWentBackBetweenTwoNotesWhileTheCoordinatorWasThere() {
    omniscient = false;
    givenReplicas(3);
    c.kill();
    pass(seconds(6));
    Runnable restore = b.snapshotWithMemory();
    hold(a, 14);
    a.kill();

    restore.run();
    restart(b);
    restart(c);
    pass(seconds(10));

    assertThat(world.cluster.service(0)).as("an owner without the hold").isEmpty();
  }

  /** So the shard cannot stay shut in the story above. */
  @Test
  void theSameMachinesMustTakeOverIfNoWriteCameAfterTheSnapshot() {
    givenReplicas(3);
    c.kill();
    pass(seconds(6));
    a.kill();

    restart(b);
    restart(c);

    awaitOwnerOtherThan(a);
    itEndsWell();
  }

  /**
   * No running process can be copied here. A run whose start finds no note stands for one that
   * never restarted, and the coordinator is then given the note that it has forgotten.
   */
  @ParameterizedTest(name = "it reaches the coordinator: {0}")
  @ValueSource(booleans = {false, true})
  void aResumedProcessAndAReplicaThatLagsDoNotTakeOver(boolean reachesTheCoordinator) {
    omniscient = false;
    givenReplicas(3);
    loseCoordinator(b);
    c.kill();
    Runnable restore = b.snapshotWithMemory();
    String hold = hold(a, 14);
    a.kill();
    restore.run();
    heal();
    restart(b);
    world.cluster.coordinator().addForgottenNote(b.id());
    if (!reachesTheCoordinator) {
      loseCoordinator(b);
    }

    restart(c);
    pass(seconds(15));

    assertThat(world.cluster.service(0)).as("an owner without the hold").isEmpty();
    restore.run(); // A real process stops by itself.
    itEndsWell();
    assertThat(holder(a, 14)).isEqualTo(hold);
  }

  private void assertThatAHoldOutlivesTheRestoreOfOneOfItsTwoCopies() {
    pass(seconds(1));
    c.kill();
    Runnable restore = b.snapshotWithMemory();
    String hold = hold(a, 14);
    pass(seconds(6));
    a.kill();

    restore.run();
    heal();
    restart(b);
    restart(c);
    pass(seconds(10));

    assertThat(world.cluster.service(0)).as("an owner without the hold").isEmpty();
    assertThat(status(b).trust()).isEqualTo(Trust.LOST);
    itEndsWell();
    assertThat(holder(a, 14)).isEqualTo(hold);
  }
}
