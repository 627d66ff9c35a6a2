package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A sale is offered 300 holds a second. Its destination's concurrency carries 140. */
class TimedCallsTest {
  private Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(32));
  private final ArrayDeque<List<Rig.Call>> underWay = new ArrayDeque<>();
  private Timers expiry;
  private Calls<String> charges;
  private int granted;
  private int expired;
  private long longestWaitMillis;
  private final Map<String, Long> madeAtMillis = new HashMap<>();

  @Test
  void anObjectTakesOnOnlyTheCallsThatCanBeatTheirTimeOuts() {
    sellForTwentySeconds(Duration.ofSeconds(5));

    assertThat(expired).isZero();
    assertThat(granted).isGreaterThan(2700);
    assertThat(longestWaitMillis).as("within half of the time-out").isLessThan(2500);
  }

  @Test
  void norMoreThanMemoryCanKeepUnderWay() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);

    sellForTwentySeconds(Duration.ofSeconds(5));

    assertThat(expired).isZero();
    assertThat(granted).isGreaterThan(1000);
  }

  @Test
  void callsWithDistantTimeOutsMayQueue() {
    sellForTwentySeconds(Duration.ofHours(1));

    assertThat(granted).isEqualTo(6000);
  }

  private void sellForTwentySeconds(Duration holdTime) {
    rig.declarations =
        self -> {
          expiry = self.timers("expiry", _ -> expired++);
          charges =
              self.calls(
                  "charges",
                  "service",
                  String.class,
                  String.class,
                  (hold, _) -> expiry.cancel(hold));
        };
    rig.service =
        call -> {
          long waitMillis = rig.wallMillis() - madeAtMillis.get(call.request());
          longestWaitMillis = Math.max(longestWaitMillis, waitMillis);
          underWay.getLast().add(call);
        };
    // It runs on until the last short hold has been paid, or has expired.
    for (int step = 0; step < 2600; step++) {
      underWay.add(new ArrayList<>());
      if (underWay.size() > 20) {
        underWay.remove().forEach(call -> call.answer(200, "ok"));
      }
      for (int i = 0; i < 3 && step < 2000; i++) {
        String hold = "" + granted;
        madeAtMillis.put(hold, rig.wallMillis());
        Rig.Answer answer =
            rig.turn("x", _ -> expiry.set(hold, holdTime, List.of(charges.start("/", hold))));
        granted += rig.isServedAtOnce(answer) ? 1 : 0;
      }
      rig.passMillis(10);
    }
  }
}
