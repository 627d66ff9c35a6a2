package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An approved charge is inherited among refunds that the service refuses or leaves hanging. */
class FailingNeighboursTest {
  private static final int CONCURRENCY = 80;

  private final List<String> lines = new ArrayList<>();
  private final List<Rig.Call> hanging = new ArrayList<>();
  private Rig rig;
  private int attempts;

  @ParameterizedTest
  @CsvSource({
    "x, true, true", "x, true, false", "x, false, true", "x, false, false",
    "other, true, true", "other, true, false", "other, false, true", "other, false, false"
  })
  void aChargeIsRepeatedAmongCallsOfItsKindThatAlwaysFailAndOnlyThenDoesItsTimerFire(
      String refunder, boolean refused, boolean onDisk) {
    start(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    refunds(refunder, 300);
    charge();
    refunds(refunder, 300);
    rig.service =
        call -> {
          if (call.request().equals("charge")) {
            call.answer(attempts++ < 3 ? 503 : 200, "approved");
          } else if (refused) {
            call.answer(503, "down");
          } else {
            hanging.add(call);
          }
        };
    rig.takeOver(rig.b);

    for (int round = 0; round < 100 && lines.size() < 2; round++) {
      rig.passMillis(10_000);
      assertThat(hanging).hasSizeLessThanOrEqualTo(CONCURRENCY);
      List<Rig.Call> timedOut = List.copyOf(hanging);
      hanging.clear();
      timedOut.forEach(call -> call.answer(504, "timed out"));
    }

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServiceThatIsWhollyDownIsNotFloodedAndNoTimerPassesItsCall(boolean onDisk) {
    start(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    refunds("other", 3000);
    refunds("x", 3000);
    charge();
    rig.service =
        call -> {
          attempts++;
          call.answer(503, "down");
        };
    rig.takeOver(rig.b);

    rig.passMillis(1950);

    assertThat(lines).isEmpty();
    // Those until the service counts as down, and then 50 a second.
    assertThat(attempts).isLessThanOrEqualTo(2 * CONCURRENCY + 110);
  }

  private void start(Limits limits) {
    rig = new Rig(limits, Rig.SERVICE.withConcurrency(CONCURRENCY));
    rig.onLine = lines::add;
  }

  private void charge() {
    rig.turn(
        "x",
        thing -> {
          var charge = thing.calls.start("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(1), List.of(charge));
        });
  }

  private void refunds(String id, int count) {
    rig.turn(id, it -> IntStream.range(0, count).forEach(_ -> it.calls.post("/", "refund")));
  }
}
