package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A6: an owner may have been replaced, and its calls cancelled, before it hears of that. */
class FormerOwnersTest {
  private static final Duration PAUSE = Duration.ofSeconds(15);

  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(1));

  @Test
  void aWokenOwnerRepeatsNoCallUntilAMajorityConfirmsIt() {
    charge();
    rig.calls.removeFirst().answer(429, "later");
    rig.settle();

    setMajority(false);
    rig.leap(PAUSE);

    assertThatOneCallWaitsForAMajority();
  }

  @Test
  void anOwnerThatIsCutOffStartsNoCallThatHadPassedTheGate() {
    charge();
    charge();

    setMajority(false);
    rig.passMillis(500);
    rig.calls.removeFirst().answer(200, "approved");

    assertThatOneCallWaitsForAMajority();
  }

  @Test
  void anAcknowledgmentFromBeforeAPauseConfirmsNothing() {
    setMajority(false);
    charge();

    rig.standStill(PAUSE);
    rig.log.syncThrough(rig.log.length());

    assertThatOneCallWaitsForAMajority();
  }

  @Test
  void anAttemptThatTheTransportHoldsMayNotLeaveAfterAPause() {
    charge();
    assertThat(mayLeave()).isTrue();

    rig.standStill(PAUSE);

    assertThat(mayLeave()).isFalse();
  }

  @Test
  void norAfterASuspensionThatOnlyTheWallClockShows() {
    charge();

    rig.wallOffsetMillis += PAUSE.toMillis();

    assertThat(mayLeave()).isFalse();
  }

  @Test
  void aMajorityThatTakesSecondsToAnswerStillLetsCallsLeave() {
    setMajority(false);
    charge();
    rig.passMillis(3000);

    rig.log.syncThrough(rig.log.length());
    rig.settle();

    assertThat(rig.calls).hasSize(1);
  }

  @Test
  void anAcknowledgmentThatWasLongOnItsWayConfirmsNothing() {
    setMajority(false);
    charge();
    rig.passMillis(3500);

    rig.log.syncThrough(rig.log.length());

    assertThatOneCallWaitsForAMajority();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorConfirmsACancellationOnlyOnceNoFormerOwnerCanSendTheCall(boolean stepsDown) {
    var inherited = new AtomicReference<Call>();
    rig.turn("x", thing -> inherited.set(thing.calls.start("/", "charge")));
    rig.beginTakeOver(rig.b);
    rig.log.followedByAll = false;
    rig.settle();

    Rig.Answer cancelled = rig.turn("x", thing -> thing.self.cancel(inherited.get()));
    Rig.Answer ofItsOwn = rig.turn("y", it -> it.self.cancel(it.calls.start("/", "charge")));
    assertThat(ofItsOwn.status).isEqualTo(200);
    rig.passMillis(stepsDown ? 100 : 3500);
    assertThat(cancelled.status).isZero();

    rig.log.followedByAll = stepsDown;
    rig.passMillis(100);
    assertThat(cancelled.status).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLaterOwnerAlsoWaitsBeforeItShowsACancellation(int moreTakeovers) {
    Call inherited = cancelAnInheritedCall();
    for (int i = 0; i < moreTakeovers; i++) {
      takeOverWithOneMemberUnheard();
    }

    Rig.Answer again = rig.b.send(rig.post("x", thing -> thing.self.cancel(inherited)));
    Rig.Answer neighbour = rig.turn("y", thing -> thing.calls.post("/", "charge"));
    assertThat(neighbour.status).isEqualTo(200);
    rig.passMillis(3500);
    assertThat(again.status).isZero();

    rig.passMillis(100);
    assertThat(again.body).contains("TOO_LATE");
  }

  @Test
  void butNotForOneThatHasBeenShown() {
    Call inherited = cancelAnInheritedCall();
    rig.passMillis(3700);
    assertThat(rig.store.count(Layout.WITHDRAWALS)).isZero();
    takeOverWithOneMemberUnheard();

    Rig.Answer again = rig.b.send(rig.post("x", thing -> thing.self.cancel(inherited)));

    assertThat(again.body).contains("TOO_LATE");
  }

  @Test
  void formatSixStoresNothingOfTheWait() {
    rig.format = 6;

    cancelAnInheritedCall();

    assertThat(rig.store.count(Layout.WITHDRAWALS)).isZero();
  }

  private Call cancelAnInheritedCall() {
    var inherited = new AtomicReference<Call>();
    rig.turn("x", thing -> inherited.set(thing.calls.start("/", "charge")));
    takeOverWithOneMemberUnheard();
    assertThat(rig.turn("x", thing -> thing.self.cancel(inherited.get())).status).isZero();
    return inherited.get();
  }

  private void takeOverWithOneMemberUnheard() {
    rig.beginTakeOver(rig.b);
    rig.log.followedByAll = false;
    rig.settle();
  }

  private void assertThatOneCallWaitsForAMajority() {
    rig.settle();
    rig.passMillis(1000);
    assertThat(rig.calls).isEmpty();

    setMajority(true);
    rig.passMillis(20);
    assertThat(rig.calls).hasSize(1);
  }

  private boolean mayLeave() {
    return rig.calls.getFirst().attempt().isWanted().getAsBoolean();
  }

  private void setMajority(boolean answers) {
    rig.log.syncs = answers;
    rig.log.confirms = answers;
  }

  private void charge() {
    rig.turn("x", thing -> thing.calls.post("/", "charge"));
  }
}
