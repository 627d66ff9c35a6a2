package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A destination's rate is counted where its service counts it. */
class RateAtTheWireTest {
  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withRatePerSecond(10));

  @Test
  void attemptsThatWaitedForConnectionsDoNotLeaveTogether() {
    rig.turn("x", x -> IntStream.range(0, 120).forEach(i -> x.calls.post("/", "" + i)));
    rig.passMillis(6000);

    for (int second = 0; second < 11; second++) {
      assertThat(writtenInASecond()).isBetween(9, 12);
      assertThat(rig.troubledCalls()).as("waiting is no failure").isEmpty();
    }
    writtenInASecond();
    assertThat(rig.diary("x")).hasSize(120);
  }

  private int writtenInASecond() {
    int written = 0;
    for (int tick = 0; tick < 100; tick++) {
      while (!rig.calls.isEmpty()) {
        Rig.Call call = rig.calls.removeFirst();
        if (call.attempt().isWanted().getAsBoolean()) {
          written++;
          call.answer(200, "ok");
        } else {
          call.done().accept(new Failed(Failure.WITHDRAWN, "not wanted"));
        }
      }
      rig.passMillis(10);
    }
    return written;
  }
}
