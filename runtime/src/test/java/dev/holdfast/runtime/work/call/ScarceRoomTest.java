package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A send budget that one call fills. */
class ScarceRoomTest {
  private static final String LARGE = "x".repeat(20_000);

  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);

  @ParameterizedTest
  @ValueSource(strings = {"busy", "other"})
  void aCallThatBlocksATimerDoesNotWaitForAWholeBacklog(String buyer) {
    rig.turn("busy", it -> IntStream.range(0, 100).forEach(_ -> it.calls.post("/", LARGE)));
    rig.turn(
        buyer,
        it -> {
          IntStream.range(0, 3).forEach(_ -> it.calls.post("/", LARGE));
          it.timers.set("expiry", Duration.ofSeconds(1), List.of(it.calls.start("/", "charge")));
        });
    rig.calls.clear();
    rig.takeOver(rig.b);
    var lines = new ArrayList<String>();
    rig.onLine = line -> lines.add(line.replace(LARGE, "large"));
    rig.passMillis(2000);
    assertThat(rig.diary(buyer)).isEmpty();

    for (int i = 0; i < 10; i++) {
      rig.calls.removeFirst().answer(200, "approved");
      rig.passMillis(100);
    }

    assertThat(lines).containsSubsequence("charge=approved", "expiry");
  }

  @Test
  void anObjectWithABacklogLeavesTheRoomToOneThatWaitsForIt() {
    rig.turn("busy", it -> IntStream.range(0, 100).forEach(_ -> it.calls.post("/", LARGE)));
    rig.turn("other", it -> it.calls.post("/", "charge"));

    for (int i = 0; i < 10; i++) {
      rig.calls.removeFirst().answer(200, "approved");
      rig.passMillis(100);
    }

    assertThat(rig.diary("other")).containsExactly("charge=approved");
  }
}
