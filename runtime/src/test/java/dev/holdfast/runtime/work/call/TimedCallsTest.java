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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sale is offered 300 holds a second. Its destination's concurrency carries 140. */
class TimedCallsTest {
  private Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(32));
  private final ArrayDeque<List<Rig.Call>> underWay = new ArrayDeque<>();
  private Timers expiry;
  private Calls<String> charges;
  private boolean buyersStay;
  private int granted;
  private int expired;
  private long longestWaitMillis;
  private final Map<String, Long> madeAtMillis = new HashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anObjectTakesOnOnlyTheCallsThatCanBeatTheirTimeOuts(boolean stay) {
    buyersStay = stay;
    sellForTwentySeconds(Duration.ofSeconds(5));

    assertThat(expired).isZero();
    assertThat(granted).isGreaterThan(2700);
    assertThat(longestWaitMillis).as("a third of the time-out, and one answer").isLessThan(1900);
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
    var stayers = new ArrayList<Rig.Answer>();
    // It runs on until the last buyer's short hold has been paid, or has expired.
    for (int step = 0; step < 3600; step++) {
      underWay.add(new ArrayList<>());
      if (underWay.size() > 20) {
        underWay.remove().forEach(call -> call.answer(200, "ok"));
      }
      for (int i = 0; i < 3 && step < 2000; i++) {
        Rig.Answer answer = rig.turn("x", _ -> hold(holdTime));
        if (buyersStay) {
          stayers.add(answer);
        } else if (rig.isServedAtOnce(answer)) {
          granted++;
        }
      }
      rig.passMillis(10);
    }
    assertThat(stayers).allMatch(it -> it.status == 200 || it.status == 429);
    granted += (int) stayers.stream().filter(it -> it.status == 200).count();
    assertThat(madeAtMillis.size()).as("the holds that were made").isEqualTo(granted);
  }

  private void hold(Duration holdTime) {
    String hold = "" + madeAtMillis.size();
    madeAtMillis.put(hold, rig.wallMillis());
    expiry.set(hold, holdTime, List.of(charges.start("/", hold)));
  }
}
