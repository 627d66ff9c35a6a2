package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A1: an answer that was written in time may reach the node only after its time-out is due. */
class AnswersInTransitTest {
  private static final Duration HOLD = Duration.ofSeconds(1);

  private final Rig rig = new Rig();
  private final List<String> lines = new ArrayList<>();

  @BeforeEach
  void slowTheNetwork() {
    rig.transit = Duration.ofMillis(700);
    rig.onLine = lines::add;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAnswerThatWasOnItsWayComesBeforeItsTimeOut(boolean isNamed) {
    rig.turn(
        "x",
        thing -> {
          Call charge = thing.calls.start("/", "charge");
          if (isNamed) {
            thing.timers.set("expiry", HOLD, List.of(charge));
          } else {
            thing.timers.set("expiry", HOLD);
          }
        });
    rig.passMillis(1690);

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void theWaitsOfSuccessiveTimeOutsDoNotAddUpOrCauseDoubt() {
    var lateMillis = new ArrayList<Long>();
    rig.onLine = due -> lateMillis.add(rig.wallMillis() - Long.parseLong(due));
    for (int i = 0; i < 40; i++) {
      hold(Long.toString(rig.wallMillis() + HOLD.toMillis()));
      rig.passMillis(50);
    }
    rig.passMillis(2000);

    assertThat(lateMillis).hasSize(40).allSatisfy(it -> assertThat(it).isBetween(700L, 730L));
  }

  @Test
  void theWaitEndsWithTheAttempt() {
    hold("expiry");
    rig.passMillis(1100);

    rig.calls.removeFirst().answer(503, "down");
    rig.settle();

    assertThat(lines).containsExactly("expiry");
  }

  @Test
  void aTimerThatGuardsNoCallDoesNotWait() {
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set("tick", HOLD, List.of());
        });
    rig.passMillis(1020);

    assertThat(lines).containsExactly("tick");
  }

  private void hold(String timer) {
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set(timer, HOLD);
        });
  }
}
