package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Destination;
import dev.holdfast.runtime.rig.Rig;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One object has an inherited call at each of two services. */
class TwoServicesTest {
  private static final Destination FURTHER =
      Destination.at("further", URI.create("http://further"));

  private final Rig rig = new Rig();
  private final List<String> lines = new ArrayList<>();
  private Calls<String> further;

  @Test
  void aPlainTimerWaitsForTheCallsToBothServices() {
    rig.onLine = lines::add;
    rig.declarations =
        self ->
            further =
                self.calls(
                    "it", "further", String.class, String.class, (q, _) -> lines.add(q + "=ok"));
    rig.restartWith(FURTHER);
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "first");
          further.post("/", "second");
          thing.timers.set("expiry", Duration.ofSeconds(9));
        });
    rig.service = call -> call.answer(503, "down");
    rig.restartWith(FURTHER);
    rig.passMillis(8990);

    rig.service = call -> call.answer(call.request().equals("first") ? 200 : 503, "ok");
    rig.passMillis(9000);
    rig.service = call -> call.answer(200, "ok");
    rig.passMillis(5000);

    assertThat(lines).containsExactly("first=ok", "second=ok", "expiry");
  }

  @Test
  void aCallThatNoTimerNamesLimitsNoTurnWhoseOtherCallHasATimeOut() {
    rig.declarations =
        self -> further = self.calls("it", "further", String.class, String.class, (_, _) -> {});
    rig.restartWith(FURTHER.withRatePerSecond(20));
    rig.service = call -> call.answer(200, "ok");

    for (int hold = 0; hold < 1000; hold++) {
      String name = "" + hold;
      Rig.Answer answer =
          rig.turn(
              "x",
              thing -> {
                further.post("/", "a mail");
                thing.timers.set(
                    name, Duration.ofSeconds(9), List.of(thing.calls.start("/", name)));
              });
      assertThat(answer.status).as("hold %d", hold).isEqualTo(200);
      rig.passMillis(10);
    }
  }
}
