package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy gives up a stuck turn while a charge is under way, whose timer is due at second 3. */
class GivenUpTurnsTest {
  private final Rig rig = new Rig();
  private final List<String> lines = new ArrayList<>();
  private Rig.Call first;
  private int deploys;

  @BeforeEach
  void charge() {
    rig.onLine = lines::add;
    rig.turn(
        "x",
        x -> x.timers.set("expiry", Duration.ofSeconds(3), List.of(x.calls.start("/", "charge"))));
    first = rig.calls.removeFirst();
  }

  @Test
  void silenceCausesNoDoubt() {
    giveUpATurn(1200, () -> {});
    assertThat(rig.a.shards.callsInDoubt()).isZero();
    rig.passMillis(1800);

    assertThat(lines).containsExactly("expiry");
  }

  @Test
  void norDoesARefusalThatTheStuckObjectNeverSaw() {
    giveUpATurn(1200, () -> first.answer(503, "down"));
    rig.passMillis(1800);

    assertThat(lines).containsExactly("expiry");
  }

  @Test
  void anAnswerInItsMailboxComesBeforeATimerThatIsOverdue() {
    giveUpATurn(4000, () -> first.answer(200, "approved"));

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theTimerAllowsForTheFirstAttemptsAnswerInTransit(int givenUp) {
    rig.transit = Duration.ofMillis(300);
    rig.service = call -> call.answer(409, "that key is in use");
    for (int i = 0; i < givenUp; i++) {
      giveUpATurn(1200, () -> {});
    }
    rig.passMillis(3200 - givenUp * 1300L);
    first.answer(200, "approved");
    rig.passMillis(200);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void andWaitsForOneThatHasBegun() {
    rig.service = call -> call.answer(409, "that key is in use");
    giveUpATurn(1200, () -> {});
    first.attempt().room().setAnswering(true);
    rig.passMillis(5000);

    assertThat(lines).isEmpty();
    assertThat(rig.a.shards.callsInDoubt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAttemptThatBreaksOffStillCausesDoubt(boolean whileStuck) {
    Runnable breakOff = () -> first.done().accept(new Failed(Failure.BROKEN, "reset"));
    giveUpATurn(1200, whileStuck ? breakOff : () -> {});
    if (!whileStuck) {
      breakOff.run();
    }
    rig.passMillis(5000);

    assertThat(lines).isEmpty();
    assertThat(rig.a.shards.callsInDoubt()).isOne();
  }

  @Test
  void soDoesAnAnswerThatCannotBeRead() {
    giveUpATurn(1200, () -> first.done().accept(new Answered(200, new byte[] {'<'})));
    rig.passMillis(5000);

    assertThat(lines).isEmpty();
  }

  @Test
  void aPauseThatTheServiceAskedForIsKeptTo() {
    var pause = new Answered(429, new byte[0], Headers.NONE.with("Retry-After", "20"));
    giveUpATurn(1200, () -> first.done().accept(pause));
    rig.passMillis(15_000);

    assertThat(rig.calls).isEmpty();
    assertThat(lines).containsExactly("expiry");
  }

  /** Takes 100 ms more than the turn is stuck for. */
  private void giveUpATurn(int stuckMillis, Runnable meanwhile) {
    int[] runs = {0};
    rig.turn(
        "x",
        _ -> {
          if (++runs[0] == 1) {
            meanwhile.run();
            rig.passMillis(stuckMillis);
            rig.deploy("jar " + ++deploys);
            rig.passMillis(100);
          }
        });
    assertThat(runs[0]).isEqualTo(2);
  }
}
