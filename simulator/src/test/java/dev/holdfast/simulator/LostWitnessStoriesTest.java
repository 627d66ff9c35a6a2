package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.ShardStatus;
import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.disk.DataFolder;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.FakeCoordinator;
import dev.holdfast.simulator.world.Machine;
import dev.holdfast.simulator.world.Rebuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinator forgets, and so do the disks that would have told on it (D7, R7). */
class LostWitnessStoriesTest extends Stories {
  @BeforeEach
  void judgeByAnswersAlone() {
    omniscient = false;
  }

  @Test
  void aSecondHistoryThatHasOvertakenTheTrueOneDoesNotGetItsCopiesDeleted() {
    moveOnAndPutTheFirstVotersBack();
    overtake();

    Stream.of(d, e).forEach(Machine::start);
    pass(seconds(5));

    assertThat(List.of(d, e)).allMatch(it -> it.folder().open().shardsHeld().contains(0));
    assertThat(machines()).noneMatch(Machine::isRunning);
  }

  @Test
  void norIfItsWitnessesHeldThemForLessThanTheTimeBetweenNotes() {
    givenReplicasAndSpares(3, 2);
    pass(seconds(4)); // Each node has just noted its progress.
    Runnable goBack = moveOnFromHere();
    hold(a, 14);
    machines().forEach(Machine::cutPower);
    goBack.run();
    overtake();

    Stream.of(d, e).forEach(Machine::start);
    pass(seconds(5));

    assertThat(List.of(d, e)).allMatch(it -> it.folder().open().shardsHeld().contains(0));
    assertThat(machines()).noneMatch(Machine::isRunning);
  }

  @Test
  void norDoesARebuildChooseItOverTheWordOfOneWitness() {
    moveOnAndPutTheFirstVotersBack();
    overtake();
    d.start();
    pass(seconds(5));
    e.wipeDisk();

    assertThat(rebuild().obstacle()).get().asString().contains("two histories, one on [d]");
  }

  @Test
  void norOverMostOfTheTrueVotersThoughTheyNeverMetIt() {
    moveOnAndPutTheFirstVotersBack();
    overtake();

    assertThat(rebuild().obstacle()).get().asString().contains("two histories, one on [d, e]");
  }

  @Test
  void norOverOneThatGoesStraightIntoTheRebuild() {
    moveOnAndPutTheFirstVotersBack();
    overtake();
    e.wipeDisk();

    assertThat(rebuild().obstacle()).get().asString().contains("two histories, one on [d]");
  }

  @ParameterizedTest
  @EnumSource(names = {"BARRED", "DRAINING"})
  void aRollbackThatLosesOnlyAnOrderStopsAll(Member.State order) {
    givenReplicasAndSpares(3, 1);
    d.kill();
    pass(seconds(4)); // Each node has just noted its progress.
    Runnable rollBack = coordinator().snapshot();
    coordinator().setState(d.id(), order);
    pass(millis(500));
    machines().forEach(Machine::cutPower);

    rollBack.run();
    coordinator().forgetOrderFor(d.id());
    Stream.of(a, b, c).forEach(Machine::start);
    pass(seconds(5));

    assertThat(machines()).noneMatch(Machine::isRunning);
  }

  @Test
  void rebuildsFromOldDisksGiveNoIdOutTwice() {
    givenReplicas(3);
    List<DataFolder> old = imagesOf(a, b, c);
    var ids = new ArrayList<>(List.of(firstHoldOfANewShow()));

    for (int time = 0; time < 2; time++) {
      coordinator().lose();
      rebootOn(old);
      rebuild();
      ids.add(firstHoldOfANewShow());
    }

    assertThat(ids).doesNotHaveDuplicates();
  }

  @Test
  void witnessesThatWerePausedDeleteNothingOnAPeersWord() {
    Runnable goBack = moveOn();
    hold(a, 14);
    pass(seconds(6));
    overtakeThePausedWitnesses(goBack);

    Stream.of(d, e).forEach(Machine::resume);
    pass(seconds(10));

    assertThat(List.of(d, e)).allMatch(it -> it.folder().open().shardsHeld().contains(0));
    assertThatARestartOfDStopsAll();
  }

  @Test
  void norIsOneOverwrittenWhomTheSecondHistoryRecruits() {
    Runnable goBack = moveOn();
    hold(a, 14);
    pass(seconds(6));
    LogPoint end = status(d).end();
    overtakeThePausedWitnesses(goBack);

    recruitD();

    assertThat(d.status(0).map(ShardStatus::end)).contains(end);
    assertThatARestartOfDStopsAll();
  }

  @Test
  void aFollowerCutsItsTailOnlyOnceTheCoordinatorHasNamedTheOwner() {
    givenReplicas(3);
    pass(seconds(1));
    loseCoordinator(a);
    partition(a);
    ask(a, 14);
    awaitOwnerOtherThan(a);
    LogPoint end = status(a).end();

    healLinks();
    await(() -> status(a).record().epoch() == record().epoch());
    pass(seconds(3));
    assertThat(status(a).end()).isEqualTo(end);

    regainCoordinator(a);
    awaitNext(Moment.TAIL_TRUNCATED);
    itEndsWell();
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

  /** The second history could have given that very seat to somebody else. */
  @Test
  @KnownBug("020-a-rolled-back-coordinator")
  void aRebuildOnOneHistoryKeepsWhatTheOtherHadConfirmed() {
    String hold = moveOnAndPutTheFirstVotersBack();
    overtake();
    Stream.of(d, e).forEach(Machine::wipeDisk); // The runbook has one side moved away.

    rebuild();

    assertShutOrHeldBy(hold);
  }

  /** Returns a hold that only d and e still have. They are down, and all else has gone back. */
  private String moveOnAndPutTheFirstVotersBack() {
    Runnable goBack = moveOn();
    String hold = hold(a, 14);
    pass(seconds(6));
    machines().forEach(Machine::cutPower);
    goBack.run();
    return hold;
  }

  /** Moves the shard to a, d and e. Returns what puts the coordinator and the first voters back. */
  private Runnable moveOn() {
    givenReplicasAndSpares(3, 2);
    return moveOnFromHere();
  }

  private Runnable moveOnFromHere() {
    Runnable rollBack = coordinator().snapshot();
    List<DataFolder> old = imagesOf(a, b, c);
    move(a, c, d);
    move(a, d, e);
    return () -> {
      rollBack.run();
      rebootOn(old);
    };
  }

  /** Once they resume, d and e will hear their peers before the coordinator. */
  private void overtakeThePausedWitnesses(Runnable goBack) {
    Stream.of(d, e).forEach(Machine::pause);
    loseCoordinator(d, e);
    goBack.run();
    overtake();
  }

  /** The old disks lack this show, and its checks begin afresh with it. */
  private String firstHoldOfANewShow() {
    show = world.addShow("encore", 10, 0, 3_600_000);
    answer(show.create(() -> {}).persist());
    String id = hold(b, 1);
    pass(seconds(1));
    return id;
  }

  private Rebuilder rebuild() {
    coordinator().lose();
    machines().forEach(Machine::kill);
    machines().forEach(Machine::start);
    var rebuild = new Rebuilder(world.cluster, _ -> false);
    for (int step = 0; step < 2; step++) {
      machines().forEach(rebuild::hear);
      rebuild.advance();
    }
    return rebuild;
  }

  private void recruitD() {
    beginMove(owner(), owner() == a ? b : a, d);
    pass(millis(50));
    d.resume();
    pass(seconds(3));
    assertThat(status(d).record().epoch()).isEqualTo(record().epoch());
  }

  private void overtake() {
    long reached =
        coordinator().history(0).stream().mapToLong(ShardMetadata::version).max().orElse(0);
    await(() -> world.cluster.service(0).isPresent());
    while (record().version() <= reached) {
      restart(owner());
      pass(seconds(2));
    }
  }

  /** The simulated coordinator looks for a rollback only when a node starts. */
  private void assertThatARestartOfDStopsAll() {
    d.kill();
    regainCoordinator(d);
    d.start();
    pass(seconds(5));
    assertThat(machines()).noneMatch(Machine::isRunning);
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
