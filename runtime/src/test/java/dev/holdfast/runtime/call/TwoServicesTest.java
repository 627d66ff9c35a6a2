package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Destination;
import dev.holdfast.runtime.rig.Rig;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One object has an inherited call at each of two services. */
class TwoServicesTest {
  private static final Destination FURTHER =
      Destination.at("further", URI.create("http://further"));

  private final Rig rig = new Rig();
  private final List<String> lines = new ArrayList<>();
  private Calls<String> further;

  @ParameterizedTest
  @CsvSource({
    "first, 9000",
    "second, 9000",
    "first, 10000",
    "second, 10000",
    "first, 11000",
    "second, 11000"
  })
  void aTimerWaitsForBothAtOnce(String charge, int dueMillis) {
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
          thing.timers.set("expiry", Duration.ofMillis(dueMillis));
        });
    rig.service = call -> call.answer(503, "down");
    rig.restartWith(FURTHER);
    rig.passMillis(dueMillis - 10);

    rig.service =
        call -> {
          if (call.request().equals(charge)) {
            call.answer(200, "ok");
          }
        };
    rig.passMillis(900);

    assertThat(lines).containsExactly(charge + "=ok", "expiry");
  }
}
