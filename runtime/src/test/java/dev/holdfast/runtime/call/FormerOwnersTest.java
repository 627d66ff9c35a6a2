package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
