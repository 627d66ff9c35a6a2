package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.LogPoint;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races between owners. The numbers are those of simulator/known-bugs.md. */
class TakeoverStoriesTest extends Stories {
  /** Figure 8 of the Raft paper. */
  @Test
  void anInheritedEntryIsNotReleasedJustBecauseAMajorityHasIt() {
    settings = Tuning.with(settings, "batchBytes", 1);
    givenReplicas(3);
    // a writes a hold that reaches no one.
    Withheld firstTry = withhold(entries());
    ask(a, 14);
    pass(millis(50));
    var inherited = status(a).end();
    a.kill();
    // c takes over, and writes at the same position. That reaches no one either.
    ask(c, 15);
    pass(seconds(1));
    assertThat(status(c).end()).isGreaterThan(inherited);
    c.kill();
    // a takes over again, and gets the old hold to b, but nothing after it.
    firstTry.stop();
    Withheld newer = withhold(appends(m -> m.previous().compareTo(inherited) >= 0));
    restart(a);
    pass(seconds(3));
    assertThat(status(b).end()).isEqualTo(inherited);
    a.kill();
    newer.stop();

    // Though a majority had it, c may still win, and wipe it out.
    restart(c);
    assertThat(holder(c, 14)).isNull();
    itEndsWell();
    assertThat(holder(a, 14)).isNull();
  }

  /** 1. */
  @Test
  void lateConfirmationsOfEarlierRoundsDoNotLetADeposedOwnerAnswerARead() {
    givenReplicas(3);
    Withheld confirmations = withhold(to(a).and(any(Message.Ack.class)));
    for (int i = 0; i < 10; i++) {
      read(a, 14);
      pass(millis(5));
    }
    loseCoordinator(a);
    partition(a);
    hold(awaitOwnerOtherThan(a), 14);

    Errand stale = read(a, 14);
    pass(millis(5));
    confirmations.release();

    assertUnanswered(stale);
    itEndsWell();
  }

  /** 2. */
  @Test
  void aWriteThatWaitsThroughAChangeOfEpochIsNotReportedAsSaved() {
    givenReplicas(3);
    loseCoordinator(a);
    partition(a);
    Errand waiting = ask(a, 14);
    // The log is committed past the waiting write's position, but with other entries.
    String winner = hold(awaitOwnerOtherThan(a), 14);

    heal();

    assertThat(answer(waiting).status()).isEqualTo(409);
    assertThat(holder(a, 14)).isEqualTo(winner);
    itEndsWell();
  }

  /** 3. */
  @Test
  void aVoterWhoseFenceWasLostIsNotCountedOnWhatItSaidBefore() {
    givenReplicas(3);
    loseCoordinator(a, c);
    withhold(from(b));
    partition(a);
    await(() -> owner() == b);

    // c never hears of the claim, so it helps a to save one more write.
    healLinks();
    String hold = hold(a, 14);
    assertUnanswered(read(b, 14));

    itEndsWell();
    assertThat(holder(b, 14)).isEqualTo(hold);
  }

  /** 5. */
  @Test
  void aHungVoterDoesNotHoldUpATakeover() {
    givenReplicas(5);
    String hold = hold(a, 14);

    e.pause();
    a.kill();

    assertThat(holder(b, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** 7. */
  @Test
  void theHighestPromiseDoesNotMakeAShortLogTheBest() {
    givenReplicas(3);
    Withheld lag = withhold(to(b).and(entries()));
    String hold = hold(a, 14);
    a.cutPower();
    lag.stop();

    world
        .cluster
        .coordinator()
        .overrule(record().claimedBy(b.node().orElseThrow().replicator().self()));

    // b may serve only once it has fetched what c has.
    Withheld tail = withhold(any(Message.Tail.class));
    pass(millis(100));
    assertThat(tail.frames).isNotEmpty();
    assertThat(status(b).serving()).isFalse();
    tail.release();
    assertThat(holder(b, 14)).isEqualTo(hold);
    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** 7. */
  @Test
  void aCandidateWhoseLogHasPartedFromTheBestGivesWay() {
    givenReplicas(3);
    loseCoordinator(a, b);
    partition(a);
    ask(a, 15);
    assertThat(awaitOwnerOtherThan(a)).isSameAs(c);
    String hold = hold(c, 14);
    b.kill();
    withhold(from(c).and(entries()).and(_ -> record().epoch() <= 3));

    world
        .cluster
        .coordinator()
        .overrule(record().claimedBy(a.node().orElseThrow().replicator().self()));
    heal();

    awaitNext(Moment.CLAIM_ABANDONED);
    assertThat(awaitOwnerOtherThan(a)).isSameAs(c);
    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** 11. */
  @Test
  void aRestartedFollowerKeepsWhatItNeverLearnedToBeCommitted() {
    givenReplicas(3);
    c.kill();
    String hold = hold(a, 14);
    a.kill();
    assertThat(status(b).committed()).isLessThan(status(b).end().position());

    restart(b);
    restart(c);

    assertThat(holder(c, 14)).isEqualTo(hold);
    itEndsWell();
  }

  /** 12. */
  @Test
  void twoQuickTakeoversLeaveOneEntryAtEachPosition() {
    givenReplicas(3);
    Withheld everything = withhold(entries());
    IntStream.range(0, 5).forEach(seat -> ask(a, seat));
    pass(millis(50));
    a.kill();
    pass(seconds(1));
    owner().kill();
    everything.stop();

    restart(a);
    String hold = hold(a, 14);
    itEndsWell();

    passASecondAfterTheLastEntry();
    assertThat(world.story.countOf(Moment.TAIL_TRUNCATED)).isPositive();
    assertThat(machines()).allMatch(machine -> status(machine).end().equals(status(a).end()));
    assertThat(holder(c, 14)).isEqualTo(hold);
  }

  /** 16. */
  @Test
  void aNewOwnerServesNothingUntilAFollowerHasSyncedWhatItLacked() {
    givenReplicas(3);
    Withheld lag = withhold(to(b).and(entries()));
    String hold = hold(a, 14);
    a.kill();
    await(() -> !lag.frames.isEmpty() && lag.frames.getLast().from().node().equals(c.id()));

    b.drive().stall();
    lag.release();
    assertUnanswered(read(c, 14), ask(c, 15));
    machines().forEach(Machine::cutPower);

    itEndsWell();
    assertThat(holder(b, 14)).isEqualTo(hold);
  }

  /** 17. */
  @Test
  void aFollowerThatMissesAnAppendTakesNothingBeyondTheHole() {
    givenReplicas(3);
    var before = status(b).end();
    Withheld missed = withhold(to(b).and(appends(append -> append.previous().equals(before))));
    List<String> holds = IntStream.range(0, 5).mapToObj(seat -> hold(a, seat)).toList();
    assertThat(status(b).end()).isEqualTo(before);

    missed.stop();
    pass(seconds(1));
    a.node().orElseThrow().post(node -> node.replicator().handOver(0, b.id()));

    assertThat(awaitOwnerOtherThan(a)).isSameAs(b);
    assertThat(IntStream.range(0, 5).mapToObj(seat -> holder(b, seat))).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void anOwnerKeepsItsShardWhileNoSuccessorCouldClaimIt() {
    givenReplicas(3);
    List.of(a, b, c).forEach(this::loseCoordinator);

    a.node().orElseThrow().post(node -> node.replicator().handOver(0, b.id()));
    pass(seconds(2));

    assertThat(status(a).serving()).isTrue();
    String hold = hold(c, 14);
    List.of(a, b, c).forEach(this::regainCoordinator);
    itEndsWell();
    assertThat(holder(b, 14)).isEqualTo(hold);
  }

  /** 24. Simulated time is exact, so this compares no real clocks. */
  @Test
  void aDeadFollowerAddsNothingToTheWait() {
    givenReplicas(3);
    long healthy = timeHolds(0);

    c.cutPower();

    assertThat(timeHolds(100)).isLessThan(healthy * 3 / 2);
    itEndsWell();
  }

  @Test
  void aVoterThatIsBehindClaimsIfTheBestLogCannotReachTheCoordinator() {
    givenReplicas(3);
    b.kill();
    String hold = hold(a, 14);
    loseCoordinator(c);
    a.kill();

    restart(b);

    assertThat(holder(awaitOwnerOtherThan(a), 14)).isEqualTo(hold);
    assertThat(owner()).isSameAs(b);
    itEndsWell();
  }

  @Test
  void andAlsoIfItsOwnLogHasPartedFromTheBest() {
    givenReplicas(3);
    partition(a);
    ask(a, 15);
    Machine second = awaitOwnerOtherThan(a);
    String hold = hold(second, 14);
    loseCoordinator(second == b ? c : b);
    second.kill();

    healLinks();

    assertThat(holder(awaitOwnerOtherThan(second), 14)).isEqualTo(hold);
    itEndsWell();
  }

  @ParameterizedTest(name = "it {0}")
  @ValueSource(strings = {"restarts", "loses its disk", "hears nothing of it"})
  void aClaimInAnothersNameLosesNothingWhateverBefallsThatVoter(String fate) {
    givenReplicas(3);
    partition(a);
    ask(a, 15);
    Machine second = awaitOwnerOtherThan(a);
    Machine best = second == b ? c : b;
    String hold = hold(second, 14);
    loseCoordinator(best);
    second.kill();
    withhold(to(best).and(any(Message.MetadataUpdate.class).or(any(Message.TimeoutNow.class))));
    healLinks();
    await(() -> owner() == best);

    if (!fate.equals("hears nothing of it")) {
      best.kill();
      if (fate.equals("loses its disk")) {
        best.wipeDisk();
      }
      regainCoordinator(best);
      best.start();
      pass(seconds(10));
      second.start();
    }

    await(() -> world.cluster.service(0).isPresent());
    assertThat(holder(owner(), 14)).isEqualTo(hold);
    itEndsWell();
  }

  private long timeHolds(int firstSeat) {
    long began = world.scheduler.now();
    IntStream.range(firstSeat, firstSeat + 100).forEach(seat -> hold(a, seat));
    return world.scheduler.now() - began;
  }

  /** A show that has fallen idle writes an entry or two more, which may be on their way. */
  private void passASecondAfterTheLastEntry() {
    for (int entries = 0; entries < 3; entries++) {
      LogPoint end = status(owner()).end();
      if (!world.scheduler.runUntil(() -> !status(owner()).end().equals(end), seconds(1))) {
        return;
      }
    }
    pass(seconds(1));
  }
}
