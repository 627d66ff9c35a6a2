package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more objects have calls that are refused than their send budget has room for. */
class RefusedCrowdTest {
  private final Rig rig =
      new Rig(Rig.limits(1 << 20, Limits.DEFAULTS.nodeCacheBytes()), Rig.SERVICE);

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void theirRepeatsLeaveRoomForNewCalls(int callsEach) {
    rig.service = call -> call.answer(call.request().equals("barred") ? 403 : 200, "ok");
    for (int i = 0; i < 1000; i++) {
      rig.turn(
          "barred" + i,
          x -> IntStream.range(0, callsEach).forEach(_ -> x.calls.post("/", "barred")));
    }

    for (int i = 0; i < 3; i++) {
      rig.passMillis(6000);
      rig.turn("good" + i, x -> x.calls.post("/", "good"));
      rig.passMillis(100);
      assertThat(rig.diary("good" + i)).containsExactly("good=ok");
    }

    rig.service = call -> call.answer(200, "ok");
    rig.passMillis(6000);
    assertThat(rig.store.countWork()).isZero();
  }
}
