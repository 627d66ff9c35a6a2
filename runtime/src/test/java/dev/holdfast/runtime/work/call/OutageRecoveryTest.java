package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After an outage, new calls go as promptly as before it, and the backlog takes what is left. */
class OutageRecoveryTest {
  private static final int STEP_MILLIS = 20;
  private static final int CALLS_PER_STEP = 200;

  /** So the new calls need 2,000 slots. */
  private static final int STEPS_PER_ANSWER = 10;

  private final Map<String, Integer> stepsUntilSent = new HashMap<>();
  private final ArrayDeque<List<Rig.Call>> underWay = new ArrayDeque<>();
  private int step;
  private int answered;

  @ParameterizedTest
  @CsvSource({"slots are short, 3200, 24", "memory is short, 32768, 4"})
  void newCallsDoNotJoinTheBacklog(String why, int concurrency, int sendBudgetMegabytes) {
    var limits =
        Limits.DEFAULTS.withMemory(128 << 20, 256 << 20, (2L * sendBudgetMegabytes) << 20, 0);
    var rig = new Rig(limits, Rig.SERVICE.withConcurrency(concurrency));
    rig.service = call -> call.answer(503, "down");
    IntStream.range(0, 200).forEach(_ -> makeCalls(rig));

    rig.service =
        call -> {
          stepsUntilSent.put(call.request(), step - Integer.parseInt(call.request().split("-")[0]));
          underWay.getLast().add(call);
        };
    IntStream.range(0, 200).forEach(_ -> serve(rig, true));
    assertThat(answered).as("more than the new calls").isGreaterThan(220 * CALLS_PER_STEP);
    for (int made = 260; made < 390; made++) {
      for (int i = 0; i < CALLS_PER_STEP; i++) {
        assertThat(stepsUntilSent.get(made + "-" + i)).as("%s, %d", why, made).isLessThan(15);
      }
    }

    IntStream.range(0, 400).forEach(_ -> serve(rig, false));
    assertThat(answered).isEqualTo(400 * CALLS_PER_STEP);
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void aCrowdsBacklogsStartSlowlyAndHoldUpNoNewCall() {
    var rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(8192));
    rig.service = call -> call.answer(503, "down");
    for (int object = 0; object < 300; object++) {
      rig.turn("x" + object, x -> IntStream.range(0, 10).forEach(_ -> x.calls.post("/", "old")));
    }
    rig.passMillis(5000);

    rig.service = rig.calls::add;
    rig.passMillis(100);
    rig.calls.removeFirst().answer(200, "ok");
    rig.turn("y", y -> y.calls.post("/", "new"));
    assertThat(rig.calls.stream().map(Rig.Call::request)).hasSizeLessThan(150).contains("new");

    rig.passMillis(9000);
    assertThat(rig.calls.size()).as("though none has ended").isGreaterThan(200);

    rig.service = call -> call.answer(200, "ok");
    rig.calls.forEach(call -> call.answer(200, "ok"));
    rig.passMillis(100);
    assertThat(rig.store.countWork()).isZero();
  }

  private void serve(Rig rig, boolean withNewCalls) {
    underWay.add(new ArrayList<>());
    if (underWay.size() > STEPS_PER_ANSWER) {
      List<Rig.Call> due = underWay.remove();
      due.forEach(call -> call.answer(200, "ok"));
      answered += due.size();
    }
    if (withNewCalls) {
      makeCalls(rig);
    } else {
      rig.passMillis(STEP_MILLIS);
    }
  }

  private void makeCalls(Rig rig) {
    rig.turn(
        "x",
        x -> IntStream.range(0, CALLS_PER_STEP).forEach(i -> x.calls.post("/", step + "-" + i)));
    rig.passMillis(STEP_MILLIS);
    step++;
  }
}
