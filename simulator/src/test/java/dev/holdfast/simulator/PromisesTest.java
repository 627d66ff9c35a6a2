package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.users.Watcher;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a buyer can count on, in the failures that the design was made for. */
class PromisesTest extends Stories {
  @Test
  void aHoldOutlivesItsOwner() {
    givenReplicas(3);
    String hold = hold(a, 14);

    a.kill();

    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aHoldOutlivesTheKillingOfEveryNodeAndNeedsOnlyAMajorityBack() {
    givenReplicas(3);
    String hold = hold(a, 14);

    machines().forEach(Machine::kill);
    restart(b);
    restart(c);

    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void afterAPowerCutEverywhereAShardWaitsForAllItsVoters() {
    givenReplicas(3);
    String hold = hold(a, 14);

    machines().forEach(Machine::cutPower);
    restart(a);
    restart(b);
    assertUnanswered(read(a, 14));

    restart(c);
    assertThat(holder(a, 14)).isEqualTo(hold);
    itEndsWell();
  }

  @Test
  void aVoterThatNeverReturnsFromAPowerCutCanBeDeclaredLost() {
    givenReplicasAndSpares(3, 1);
    String hold = hold(a, 14);
    machines().forEach(Machine::cutPower);
    a.destroy();
    List.of(b, c, d).forEach(this::restart);
    assertUnanswered(read(b, 14));

    world.cluster.coordinator().setState(a.id(), Member.State.BARRED);

    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
    assertThat(record().members()).containsExactlyInAnyOrder(b.id(), c.id(), d.id());
  }

  @Test
  void withAMajorityLostAShardStaysShutUntilAnOperatorAcceptsTheLoss() {
    givenReplicasAndSpares(3, 2);
    String hold = hold(a, 14);
    pass(seconds(1));
    for (Machine lost : List.of(a, b)) {
      lost.destroy();
      world.cluster.coordinator().setState(lost.id(), Member.State.BARRED);
    }
    assertUnanswered(read(c, 14));

    acceptLoss(d, e, c);

    assertThat(holder(c, 14)).isEqualTo(hold);
    assertThat(record().lossAccepted()).isFalse();
    itEndsWell();
  }

  @Test
  void withBothFollowersStoppedNothingIsReleasedAndThenServiceResumes() {
    givenReplicas(3);
    hold(a, 14);
    Watcher watcher = world.addWatcher(show, a).insistOn(a);
    pass(seconds(2));

    b.pause();
    c.pause();
    Errand refusal = ask(a, 14);
    Errand read = read(a, 14);
    assertUnanswered(refusal, read);
    Errand grant = ask(a, 15);
    assertUnanswered(grant);
    assertThat(watcher.version())
        .as("a watcher of a node that is cut off has no map")
        .isEqualTo(-1);
    assertThat(show.show().holdIds()).as("holds that the provider has heard of").hasSize(1);

    b.resume();
    c.resume();
    assertThat(answer(grant.persist()).status()).isEqualTo(201);
    assertThat(answer(refusal.persist()).status()).isEqualTo(409);
    assertThat(answer(read.persist()).status()).isEqualTo(200);
    itEndsWell();
  }

  @Test
  void withBothFollowersStoppedAWatcherIsShownNoHoldUntilItIsSentAway() {
    givenReplicas(3);
    hold(a, 14);
    Watcher watcher = world.addWatcher(show, a).insistOn(a);
    pass(seconds(2));
    long version = watcher.version();

    b.pause();
    c.pause();
    ask(a, 15);
    pass(seconds(1));
    assertThat(watcher.version()).isEqualTo(version);
    assertThat(world.scheduler.runUntil(() -> watcher.version() != version, seconds(4))).isTrue();

    assertThat(watcher.version()).isEqualTo(-1);
    itEndsWell();
  }

  @Test
  void anOwnerThatWakesAfterFifteenSecondsGivesNoStaleOrUnsavedAnswer() {
    givenReplicas(3);
    Withheld newsOfItsFall = withhold(to(a).and(any(Message.Ack.class).negate()));
    loseCoordinator(a);
    a.pause();
    Machine successor = awaitOwnerOtherThan(a);
    String hold = hold(successor, 14);
    Errand read = read(a, 14);
    Errand rival = ask(a, 14);
    pass(seconds(15));
    long end = status(successor).end().position();

    a.resume();
    assertUnanswered(read, rival);
    assertThat(status(a).serving()).as("it still believes that it is the owner").isTrue();
    assertThat(List.of(status(b), status(c))).allMatch(copy -> copy.end().position() == end);

    newsOfItsFall.release();
    assertThat(answer(read).body()).contains(hold);
    assertThat(answer(rival).status()).isEqualTo(409);
    itEndsWell();
  }

  @Test
  void aFollowerWithAnOldCopyOfItsDiskCannotOutvoteTheAbsentOwner() {
    givenReplicas(3);
    DataFolder backup = b.folder().image();

    writeSurvivesLossOfItsOnlyOtherCopy(machine -> machine.restoreDisk(backup));
  }

  @Test
  void norCanItAfterARebootHasErasedItsMark() {
    givenReplicas(3);
    DataFolder backup = b.folder().image();

    writeSurvivesLossOfItsOnlyOtherCopy(machine -> {
      machine.cutPower();
      machine.restoreDisk(backup);
    });
  }

  @Test
  void aFollowerWithAnEmptyDiskCannotOutvoteTheAbsentOwner() {
    givenReplicas(3);

    writeSurvivesLossOfItsOnlyOtherCopy(Machine::wipeDisk);
  }

  @Test
  void aFollowerWithoutItsLogCannotOutvoteTheAbsentOwner() {
    givenReplicas(3);

    writeSurvivesLossOfItsOnlyOtherCopy(m -> m.damageDisk("no log", DataFolder::deleteLogs));
  }

  private void writeSurvivesLossOfItsOnlyOtherCopy(Consumer<Machine> loss) {
    c.kill();
    String hold = hold(a, 14);

    a.kill();
    loss.accept(b);
    restart(b);
    restart(c);
    assertUnanswered(read(b, 14), read(c, 14), ask(c, 14));

    restart(a);
    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }
}
