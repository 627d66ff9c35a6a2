package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two holds of one object, whose inherited charges are backing off in an outage. */
class LastChancesTest {
  private final List<String> lines = new ArrayList<>();
  private final Rig rig = new Rig();

  @Test
  void aTimerIsNotDeniedItsChanceByTheOneBeforeIt() {
    takeOverInAnOutage();
    rig.passMillis(7050);
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(6000);

    assertThat(lines)
        .as("the bug still shows")
        .containsSubsequence("second expires", "second=approved");
    abort("known bug: journal/bugs/001-approved-hold-expires.md");
  }

  @Test
  void norIsItASecondLateIfTheOutageGoesOn() {
    takeOverInAnOutage();
    rig.passMillis(7700 + 850);

    assertThat(lines).containsExactly("first expires", "second expires");
  }

  private void takeOverInAnOutage() {
    rig.onLine = lines::add;
    hold("first", 7000);
    hold("second", 7700);
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
  }

  private void hold(String name, long millis) {
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", name);
          thing.timers.set(name + " expires", Duration.ofMillis(millis));
        });
  }
}
