package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.Errand;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handover costs little, and the coordinator may die at any step of one. */
class HandoverStoriesTest extends Stories {
  @Test
  void aHandoverRepeatsNoRequestAndKeepsNoneWaitingLong() {
    givenReplicas(3);
    long repeatsBefore = world.story.countOf(Moment.REQUEST_CARRIED_OVER);
    var holds = new ArrayList<Errand>();
    for (int seat = 0; seat < 300; seat++) {
      if (seat == 100) {
        handOverTo(b);
      }
      holds.add(ask(machines().get(seat % 3), seat));
      pass(millis(1) / 4);
      if (seat >= 100) {
        assertThat(holds.get(seat - 100).outcome()).as("an answer within 25 ms").isPresent();
      }
    }

    assertThat(owner()).isSameAs(b);
    assertThat(holds).allMatch(hold -> answer(hold).status() == 201);
    assertThat(world.story.countOf(Moment.REQUEST_CARRIED_OVER)).isEqualTo(repeatsBefore);
    itEndsWell();
  }

  @Test
  void theOwnerGoesOnIfTheCoordinatorDiesBeforeTheClaim() {
    givenReplicas(3);
    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    loseCoordinator(a, b, c);

    long began = world.scheduler.now();
    String hold = hold(c, 14);

    assertThat(world.scheduler.now() - began).isLessThan(millis(100));
    assertThat(owner()).isSameAs(a);
    itEndsWell();
    assertThat(holder(b, 14)).isEqualTo(hold);
  }

  @Test
  void soDoesOneThatWasAtRestWheneverItsNextHeartbeatIsDue() {
    givenReplicas(3);
    loseCoordinator(b);
    for (int seat = 0; seat < 20; seat++) {
      pass(seconds(3));
      await(() -> a.node().orElseThrow().replicator().restNanos() > 0);
      pass(millis(5) * seat);
      handOverTo(b);
      awaitNext(Moment.HANDOVER);

      Errand hold = ask(a, seat);
      pass(millis(85));

      assertThat(hold.outcome())
          .as("the answer after a pause of 50 ms and a few ticks")
          .isPresent();
    }
  }

  @Test
  void theSuccessorServesIfTheCoordinatorDiesBeforeTellingItThatItWon() {
    givenReplicas(3);
    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    loseCoordinator(b);
    pass(millis(10));

    claimLandsFor(b);
    loseCoordinator(a, c);

    long began = world.scheduler.now();
    pass(millis(10));
    hold(c, 14);
    assertThat(world.scheduler.now() - began).isLessThan(millis(100));
    assertThat(status(b).serving()).isTrue();
    itEndsWell();
  }

  @Test
  void aLateClaimByASuccessorThatHasFallenBehindNeedsNoSecondOne() {
    givenReplicas(3);
    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    loseCoordinator(b);
    Withheld lag = withhold(to(b).and(entries()));
    List<String> holds = List.of(hold(a, 14), hold(a, 15));

    claimLandsFor(b);
    loseCoordinator(a, c);
    lag.stop();

    await(() -> status(b).serving());
    assertThat(List.of(holder(c, 14), holder(c, 15))).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aLateCandidateWhoseTailIsGoneFromMemoryCopiesAVoterWithoutTheCoordinator() {
    List<String> holds = bClaimsLateAndFarBehind();
    long epoch = record().epoch();
    loseCoordinator(a, c);

    await(() -> status(b).serving());
    assertThat(record().epoch()).isEqualTo(epoch);
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aClaimOutlastsASlowCopy() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);

    long began = world.scheduler.now();
    while (!status(b).serving() && world.scheduler.now() - began < seconds(60)) {
      Withheld slow = withhold(any(Message.SnapshotPart.class));
      pass(millis(800));
      slow.release();
    }

    assertThat(world.scheduler.now() - began).isGreaterThan(5 * settings.silenceNanos());
    assertThat(status(b).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void aCopyEndsThoughTheLinksFailForSecondsAfterEveryFewParts(int gapSeconds) {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);

    for (int gaps = 0; gaps < 30 && !status(b).serving(); gaps++) {
      letAFewPartsThrough();
      partition(b);
      pass(seconds(gapSeconds));
      healLinks();
    }

    assertThat(status(b).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aCopyThatHasTakenLongResumesAfterAGap() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);
    for (int step = 0; step < 2; step++) {
      Withheld slow = withhold(any(Message.SnapshotPart.class));
      pass(millis(1500));
      slow.release();
    }
    long copiesBegun = world.story.countOf(Moment.SNAPSHOT_STARTED);

    partition(b);
    pass(seconds(3));
    assertThat(status(b).serving()).isFalse();
    healLinks();

    await(() -> status(b).serving());
    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isEqualTo(copiesBegun);
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aCandidateWhoseCopyIsStuckStandsInNobodysWay() {
    List<String> holds = bClaimsLateAndFarBehind();
    Withheld invitations = withhold(any(Message.TimeoutNow.class));
    letAFewPartsThrough();
    withhold(to(b));
    invitations.stop();

    pass(seconds(5));

    assertThat(owner()).isNotSameAs(b);
    assertThat(status(owner()).serving()).isTrue();
    itEndsWell();
    assertThat(holders(holds.size())).isEqualTo(holds);
  }

  @Test
  void aCandidateTurnsToAnotherVoterIfItsLogSourceDiesDuringTheCopy() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);
    Withheld receipts = withhold(from(b).and(any(Message.SnapshotReceipt.class)));
    await(() -> !receipts.frames.isEmpty());

    (to(a).test(receipts.frames.getFirst()) ? a : c).kill();
    receipts.stop();

    await(() -> status(b).serving());
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aLogSourceThatDiesLateInASlowCopyIsNotWaitedForLong() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);
    Machine logSource = copySlowly();

    logSource.cutPower();
    pass(seconds(3));

    assertThat(status(b).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aCopyEndsThoughItsLogSourcesGoOutOfReachInTurn() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);
    List<Frame> parts = overhear(any(Message.SnapshotPart.class));

    for (int gaps = 0; gaps < 30 && !status(b).serving(); gaps++) {
      letAFewPartsThrough();
      long copiesBegun = world.story.countOf(Moment.SNAPSHOT_STARTED);
      Withheld away = withhold(from(senderOf(parts.getLast())));
      world.scheduler.runUntil(
          () -> world.story.countOf(Moment.SNAPSHOT_STARTED) > copiesBegun, seconds(5));
      away.stop();
    }

    assertThat(status(b).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aLongPartitionBuysNoTimeoutWithALogSourceThatThenStopsHearing() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);
    List<Frame> parts = overhear(any(Message.SnapshotPart.class));
    letAFewPartsThrough();
    partition(b);
    pass(seconds(60));
    healLinks();
    letAFewPartsThrough();
    assertThat(status(b).serving()).isFalse();

    withhold(from(b).and(to(senderOf(parts.getLast()))));
    pass(seconds(6));

    assertThat(status(b).serving()).isTrue();
    itEndsWell();
    assertThat(holders(holds.size())).isEqualTo(holds);
  }

  @Test
  void aCopyEndsThoughOnlyItsPartsAreLostForSecondsAfterEveryFew() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);

    for (int gaps = 0; gaps < 30 && !status(b).serving(); gaps++) {
      letAFewPartsThrough();
      Withheld lost = withhold(any(Message.SnapshotPart.class));
      pass(seconds(10));
      lost.stop();
    }

    assertThat(status(b).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aLogSourceThatHasDroppedItsTransferBeginsAnotherAtOnce() {
    List<String> holds = bClaimsLateAndFarBehind();
    loseCoordinator(a, c);
    List<Frame> fetches = overhear(any(Message.Fetch.class));
    copySlowly();
    long copiesBegun = world.story.countOf(Moment.SNAPSHOT_STARTED);

    world.cluster.network().deliver(fetches.getLast());
    pass(seconds(1));

    assertThat(world.story.countOf(Moment.SNAPSHOT_STARTED)).isEqualTo(copiesBegun + 1);
    assertThat(status(b).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aCandidateKeepsToItsLogSourceThoughAnEqualLogIsOfferedMeanwhile() {
    bClaimsLateAndFarBehind(() -> {
      pass(seconds(5));
      // Only a learns that this hold is committed, so a applies it and c's snapshot will lack it.
      world.provider.setSteadyDelay(seconds(5));
      withhold(to(c).and(appends(append -> append.entries().isEmpty())));
      hold(a, 40);
      pass(millis(200));
    });
    loseCoordinator(a, c);
    Withheld offer = withhold(from(a).and(any(Message.Promise.class)));
    List<Frame> parts = overhear(any(Message.SnapshotPart.class));
    letAFewPartsThrough();

    offer.release();

    await(() -> status(b).serving());
    assertThat(parts).isNotEmpty().allMatch(from(c));
    itEndsWell();
  }

  @Test
  void aLogSourceThatIsNoLongerAskedSendsNothing() {
    bClaimsLateAndFarBehind();
    loseCoordinator(a, c);
    List<Frame> parts = overhear(any(Message.SnapshotPart.class));
    letAFewPartsThrough();
    Machine logSource = senderOf(parts.getLast());
    withhold(from(b).and(to(logSource)).and(any(Message.Heartbeat.class).negate()));
    await(() -> status(b).serving());

    parts.clear();
    pass(seconds(5));

    assertThat(parts).noneMatch(from(logSource));
    itEndsWell();
  }

  @Test
  void aClaimThatHasBegunToCopyNoticesThatAVoterIsDeclaredLost() {
    List<String> holds = bClaimsLateAndFarBehind();
    withhold(any(Message.TimeoutNow.class));
    Machine logSource = copySlowly();
    Machine lost = logSource == a ? c : a;
    lost.cutPower();
    logSource.cutPower();
    logSource.start();
    pass(seconds(10));
    assertThat(status(b).serving()).isFalse();

    regainCoordinator(b);
    world.cluster.coordinator().setState(lost.id(), Member.State.BARRED);
    pass(seconds(1));

    assertThat(status(b).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
  }

  @Test
  void nobodyWaitsForTheCopyWhileTheCoordinatorIsThere() {
    List<String> holds = bClaimsLateAndFarBehind();
    withhold(any(Message.SnapshotPart.class));

    pass(millis(100));

    assertThat(owner()).isNotSameAs(b);
    assertThat(status(owner()).serving()).isTrue();
    assertThat(holders(holds.size())).isEqualTo(holds);
    itEndsWell();
  }

  @Test
  void aLeavingOwnerTurnsToAnotherVoterIfTheFirstCannotClaim() {
    givenReplicas(3);
    loseCoordinator(b);

    a.node().orElseThrow().post(node -> node.replicator().handOverAll());
    pass(seconds(2));

    assertThat(status(c).serving()).isTrue();
    itEndsWell();
  }

  @Test
  void aLeavingNodeTakesNoShardThatItIsOffered() {
    givenReplicas(3);
    long epoch = record().epoch();
    b.node().orElseThrow().post(node -> node.replicator().handOverAll());

    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    pass(seconds(1));

    assertThat(record().epoch()).isEqualTo(epoch);
    hold(b, 14);
  }

  @Test
  void butItTakesOneFromACandidateThatIsWaitingForItsSnapshot() {
    List<String> holds =
        bClaimsLateAndFarBehind(() -> {
          withhold(any(Message.SnapshotPart.class));
          withhold(any(Message.HandOver.class));
        });
    for (Machine logSource : List.of(a, c)) {
      logSource.node().orElseThrow().post(node -> node.replicator().handOverAll());
    }
    awaitNext(Moment.SNAPSHOT_STARTED);

    assertThat(world.scheduler.runUntil(() -> status(owner()).serving(), millis(100))).isTrue();
    itEndsWell();
    assertThat(holders(holds.size())).isEqualTo(holds);
  }

  /** Returns the holds that b has missed, and that no voter has in memory any more. */
  private List<String> bClaimsLateAndFarBehind() {
    return bClaimsLateAndFarBehind(() -> {});
  }

  private List<String> bClaimsLateAndFarBehind(Runnable beforeTheClaim) {
    settings = Tuning.with(Tuning.with(settings, "retainedBytesMax", 0L), "batchBytes", 512);
    givenReplicas(3);
    handOverTo(b);
    awaitNext(Moment.HANDOVER);
    loseCoordinator(b);
    Withheld lag = withhold(from(a).and(to(b)).and(entries().or(any(Message.SnapshotPart.class))));
    List<String> holds = IntStream.range(0, 40).mapToObj(seat -> hold(a, seat)).toList();
    pass(millis(500));
    beforeTheClaim.run();

    claimLandsFor(b);
    lag.stop();
    return holds;
  }

  /** Lets some seconds go into b's copy, which does not end. Returns the log's source. */
  private Machine copySlowly() {
    Withheld slow = withhold(any(Message.SnapshotPart.class));
    for (int part = 0; part < 4; part++) {
      pass(millis(1500));
      world.cluster.network().deliver(slow.frames.get(part));
    }
    pass(millis(50));
    slow.stop();
    assertThat(status(b).serving()).isFalse();
    return senderOf(slow.frames.getLast());
  }

  private Machine senderOf(Frame frame) {
    return world.cluster.machine(frame.from().node());
  }

  private void letAFewPartsThrough() {
    long enough = world.story.countOf(Moment.SNAPSHOT_STAGED) + 4;
    world.scheduler.runUntil(
        () -> status(b).serving() || world.story.countOf(Moment.SNAPSHOT_STAGED) >= enough,
        seconds(60));
  }

  private List<String> holders(int seats) {
    return IntStream.range(0, seats).mapToObj(seat -> holder(b, seat)).toList();
  }

  private void handOverTo(Machine successor) {
    a.node().orElseThrow().post(node -> node.replicator().handOver(0, successor.id()));
  }

  private void claimLandsFor(Machine candidate) {
    var run = candidate.node().orElseThrow().replicator().self();
    world.cluster.coordinator().overrule(record().claimedBy(run));
  }
}
