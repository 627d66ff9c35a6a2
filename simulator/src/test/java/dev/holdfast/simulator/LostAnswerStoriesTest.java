package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static dev.holdfast.simulator.users.Provider.Treatment.ANSWER;
import static dev.holdfast.simulator.users.Provider.Treatment.REFUSE_BY_STATUS;
import static dev.holdfast.simulator.users.Provider.Treatment.STAY_SILENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.message.Message;
import dev.holdfast.replication.message.MessageCodec;
import dev.holdfast.replication.port.Network.Lane;
import dev.holdfast.simulator.core.Moment;
import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.users.Provider.Treatment;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner may have missed the provider's answer, so a charge is in doubt; or it cannot have. */
class LostAnswerStoriesTest extends Stories {
  private BoxOffice brief;
  private String hold;

  @Test
  void theHoldIsPaidThoughItsTimePassesWithNoOwner() {
    givenABriefShow();
    loseCoordinator(b, c);
    loseAnApprovalWithItsOwner();
    world.provider.setSteadyDelay(millis(700));
    pass(seconds(5));

    heal();
    awaitOwnerOtherThan(a);

    assertThat(state()).as("a read, which must not wait for the provider").isEqualTo("held");
    pass(millis(750));
    assertThat(state()).isEqualTo("paid");
    itEndsWell();
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "ANSWER")
  void aHoldWhoseApprovalDiedWithItsOwnerIsKeptHoweverRepeatsAreTreated(Treatment repeats) {
    givenAnApprovalThatNoNodeHas();

    world.provider.treat(ANSWER, repeats);

    assertThatTheHoldIsKeptUntilItsVerdict();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESET_CONNECTION", "CUT_ANSWER", "GARBLE_ANSWER"})
  void aHoldWhoseFirstAttemptBrokeIsKeptWhileRepeatsAreRefused(Treatment first) {
    givenAHold(first, REFUSE_BY_STATUS);

    assertThatTheHoldIsKeptUntilItsVerdict();
  }

  @Test
  void aHoldIsKeptHoweverManyOfItsApprovalsCannotBeRead() {
    givenAHold(Treatment.GARBLE_ANSWER, Treatment.GARBLE_ANSWER);

    assertThatTheHoldIsKeptUntilItsVerdict();
  }

  @ParameterizedTest
  @EnumSource(names = {"REFUSE_CONNECTION", "REFUSE_BY_STATUS", "STAY_SILENT"})
  void refusalsAndSilenceCauseNoDoubtEvenBesideAHoldThatIsInDoubt(Treatment treatment) {
    givenAnApprovalThatNoNodeHas();
    world.provider.treat(treatment, treatment);
    awaitOwnerOtherThan(a);

    new Reckoning(world).requireTimelyExpiry(brief);

    assertThatTheHoldIsKeptUntilItsVerdict();
  }

  @Test
  void aJumpOfTheClockBetweenTwoTicksIsACauseOfDoubt() {
    givenAHold(STAY_SILENT, REFUSE_BY_STATUS);
    pass(millis(50));
    String key = world.provider.chargeOf("brief", hold).key();

    a.setClockError(3600);
    a.setClockError(0);

    assertThat(world.cluster.mishaps().hadStruck(key, world.scheduler.now())).isTrue();
  }

  @Test
  void aJumpOfJustUnder300MillisCausesNoDoubt() {
    givenAHold(STAY_SILENT, REFUSE_BY_STATUS);
    pass(millis(50));

    a.setClockError(299);
    pass(seconds(4));

    assertThat(state()).isEqualTo("expired");
  }

  @Test
  void attemptsThatTimedOutCauseNoDoubt() {
    givenReplicas(3);
    brief = world.addShow("brief", 10, 0, 45_000);
    answer(brief.create(() -> {}).persist());
    world.provider.treat(STAY_SILENT, STAY_SILENT);

    new Reckoning(world).requireTimelyExpiry(brief);

    assertThat(world.story.countOf(Moment.CALL_REPEATED)).isPositive();
  }

  /** The approval arrives just before the hold's time, and the owner wakes just after that. */
  @ParameterizedTest
  @ValueSource(longs = {60, 280, 320, 5_000})
  void anApprovalThatArrivesDuringAStallIsReadBeforeTheTimerFires(long stallMillis) {
    givenABriefShow();
    world.provider.setSteadyDelay(millis(2_980));
    holdASeat(ANSWER, REFUSE_BY_STATUS);
    pass(millis(2_960));

    machines().forEach(Machine::pause);
    pass(millis(stallMillis));
    machines().forEach(Machine::resume);

    pass(seconds(1));
    assertThat(state()).isEqualTo("paid");
  }

  @Test
  void aHoldInNoDoubtExpiresUnaskedBesideOneThatIs() {
    givenAHold(Treatment.CUT_ANSWER, REFUSE_BY_STATUS);
    var watcher = world.addWatcher(brief, c);
    pass(seconds(5));
    world.provider.treat(REFUSE_BY_STATUS, REFUSE_BY_STATUS);

    answer(brief.hold(Provider.APPROVED + "bob", List.of(2), null, true).sendTo(b));
    pass(seconds(4));

    assertThat(watcher.version()).as("two holds and one expiry").isEqualTo(3);
    assertThatTheHoldIsKeptUntilItsVerdict();
  }

  @Test
  void aBuyerWhoReleasesAHoldInDoubtIsRefunded() {
    givenAnApprovalThatNoNodeHas();
    world.provider.setFailureRate(1);
    pass(seconds(10));

    answer(brief.release(hold).sendTo(b));
    world.provider.setFailureRate(0);

    // The provider's books must show a refund for each hold that was released.
    itEndsWell();
    assertThat(state()).isEqualTo("released");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moreHoldsInDoubtThanFitInMemoryAreAllKeptAndDelayNoOtherExpiry(boolean ownerDies) {
    limits = Tuning.with(limits, "windowBytes", 8L << 10);
    givenABriefShow();
    world.provider.treat(Treatment.CUT_ANSWER, REFUSE_BY_STATUS);
    for (int seat = 0; seat < 300; seat++) {
      answer(brief.hold(Provider.APPROVED + seat, List.of(seat), null, true).sendTo(b));
    }
    if (ownerDies) {
      a.kill();
    }
    pass(seconds(60));
    world.provider.treat(REFUSE_BY_STATUS, REFUSE_BY_STATUS);

    new Reckoning(world).requireTimelyExpiry(brief);

    world.provider.treat(ANSWER, ANSWER);
    itEndsWell();
    assertThat(world.story.countOf(Moment.HOLD_KEPT_IN_DOUBT)).isPositive();
  }

  @Test
  void anInheritedBacklogMakesNoOtherHoldExpireLate() {
    limits = Tuning.with(limits, "windowBytes", 8L << 10);
    givenReplicas(3);
    brief = world.addShow("brief", 10, 0, 100);
    answer(brief.create(() -> {}).persist());
    world.provider.setFailureRate(1);
    IntStream.range(0, 300).forEach(seat -> hold(b, seat));
    a.kill();
    world.provider.setFailureRate(0);
    world.provider.setExtraDelay(millis(500));
    awaitOwnerOtherThan(a);
    restart(a); // Or the buyer might try only a dead node until the backlog is gone.

    new Reckoning(world).requireTimelyExpiry(brief);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldInDoubtOutlastsASecondChangeOfOwnerAndDelaysNoOtherExpiry(boolean heirDies) {
    givenAnApprovalThatNoNodeHas();
    world.provider.treat(REFUSE_BY_STATUS, REFUSE_BY_STATUS);
    Machine heir = awaitOwnerOtherThan(a);
    restart(a);
    new Reckoning(world).awaitFullStrength();
    pass(seconds(4));

    if (heirDies) {
      heir.kill();
    } else {
      proposeHandoverTo(a);
    }
    awaitOwnerOtherThan(heir);
    restart(heir);

    new Reckoning(world).requireTimelyExpiry(brief);
    assertThatTheHoldIsKeptUntilItsVerdict();
  }

  private void assertThatTheHoldIsKeptUntilItsVerdict() {
    pass(seconds(5));
    for (int i = 0; i < 100; i++) {
      var read = brief.readHold(hold).sendTo(b);
      pass(millis(50));
      assertThat(read.outcome().map(it -> it.json().required("state").stringValue()))
          .as("the answer to a read, after 50 ms")
          .contains("held");
      pass(seconds(3));
    }
    world.provider.treat(ANSWER, ANSWER);
    pass(seconds(25));
    assertThat(state()).isEqualTo("paid");
    itEndsWell();
  }

  /** As the balancer would, if it ran on the successor's node. */
  private void proposeHandoverTo(Machine successor) {
    byte[] proposal = MessageCodec.encode(new Message.HandOver(record(), successor.id()));
    Peer from = successor.node().orElseThrow().replicator().self();
    world
        .cluster
        .network()
        .deliver(new Frame(from, owner().id(), Lane.LIVE, proposal, world.scheduler.now()));
  }

  private void givenABriefShow() {
    givenReplicas(3);
    brief = world.addShow("brief", 400, 0, 3_000);
    answer(brief.create(() -> {}).persist());
  }

  private void givenAHold(Treatment first, Treatment repeats) {
    givenABriefShow();
    world.provider.setSteadyDelay(millis(100));
    holdASeat(first, repeats);
  }

  private void holdASeat(Treatment first, Treatment repeats) {
    world.provider.treat(first, repeats);
    var request = brief.hold(Provider.APPROVED + "ann", List.of(1), null, true).sendTo(b);
    hold = answer(request).json().required("hold").stringValue();
  }

  private void givenAnApprovalThatNoNodeHas() {
    givenABriefShow();
    loseAnApprovalWithItsOwner();
  }

  private void loseAnApprovalWithItsOwner() {
    var request = brief.hold(Provider.APPROVED + "ann", List.of(1), null, true).sendTo(b);
    await(() -> world.provider.hasCharged("brief", "h1"));
    a.kill();
    hold = answer(request).json().required("hold").stringValue();
  }

  private String state() {
    return answer(brief.readHold(hold).sendTo(b)).json().required("state").stringValue();
  }
}
