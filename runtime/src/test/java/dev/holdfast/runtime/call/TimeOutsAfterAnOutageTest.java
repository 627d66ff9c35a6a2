package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The time-outs that an outage leaves behind take neither new calls' slots nor a read each. */
class TimeOutsAfterAnOutageTest {
  private static final int SLOTS = 3200;
  private static final int WAVE = 2000;
  private static final int HOLDS = 30_000;

  private Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(SLOTS));
  private Timers expiry;
  private Calls<Integer> charges;

  @Test
  void expiriesCallsLeaveTheSlotsToNewCalls() {
    expireWithBacklog(false);

    assertThat(count("new")).isEqualTo(WAVE);
    answerAll();
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void butNotIfTheyHaveTimeOutsOfTheirOwn() {
    expireWithBacklog(true);

    assertThat(count("refund")).isGreaterThanOrEqualTo(count("new"));
  }

  @Test
  void withNoBacklogTheyAllGoAtOnce() {
    declareExpiry(false);
    expire(WAVE);

    assertThat(count("refund")).isEqualTo(WAVE);
  }

  @Test
  void answersShareTheirReadsAndFreeEveryTimerThatTheyLeave() {
    rig = new Rig(Limits.DEFAULTS.withMemory(128 << 20, 4 << 20, 128 << 20, 0), Rig.SERVICE);
    var fired = new ArrayList<Integer>();
    rig.declarations =
        self -> {
          expiry = self.timers("expiry", name -> fired.add(Integer.valueOf(name)));
          charges =
              self.calls(
                  "charges",
                  "service",
                  Integer.class,
                  String.class,
                  (hold, _) -> expiry.cancel(hold % 97 == 0 ? "another" : "" + hold));
        };
    for (int i = HOLDS; i < 2 * HOLDS; i += 100) {
      var holds = IntStream.range(i, i + 100).boxed().toList();
      rig.turn("x", _ -> holds.forEach(this::chargeWithTimeOut));
    }
    rig.calls.clear();
    rig.takeOver(rig.b);
    rig.passMillis(1500);
    assertThat(fired).isEmpty();
    rig.store.scannedFrom.clear();
    rig.store.gets = 0;

    answerAll();

    assertThat(fired)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(HOLDS, 2 * HOLDS).filter(it -> it % 97 == 0).boxed().toList());
    assertThat(rig.store.scannedFrom.size() + rig.store.gets).isLessThan(HOLDS / 3);
  }

  private void chargeWithTimeOut(int hold) {
    expiry.set("" + hold, Duration.ofSeconds(1), List.of(charges.start("/", hold)));
  }

  /** Ends with every slot just given out afresh, to a backlog, expiries' calls and new calls. */
  private void expireWithBacklog(boolean setsTimeOuts) {
    declareExpiry(setsTimeOuts);
    post(50_000, "old");
    // The calls that wait in memory join the backlog.
    rig.passMillis(2500);
    expire(2 * WAVE);
    post(WAVE, "new");
    answerThoseUnderWay();
  }

  private void declareExpiry(boolean setsTimeOuts) {
    rig.declarations =
        self -> {
          Calls<String> refunds =
              self.calls("refunds", "service", String.class, String.class, (_, _) -> {});
          Timers timeOuts = self.timers("timeOuts", _ -> {});
          expiry =
              self.timers(
                  "expiry",
                  name -> {
                    refunds.post("/", "refund");
                    if (setsTimeOuts) {
                      timeOuts.set(name, Duration.ofMinutes(1));
                    }
                  });
        };
  }

  private void post(int calls, String request) {
    for (int i = 0; i < calls; i += 100) {
      rig.turn("x", x -> IntStream.range(0, 100).forEach(_ -> x.calls.post("/", request)));
    }
  }

  private void expire(int timers) {
    rig.turn("x", _ -> IntStream.range(0, timers).forEach(i -> expiry.set("" + i, Duration.ZERO)));
    rig.passMillis(50);
  }

  private long count(String request) {
    return rig.calls.stream().filter(call -> call.request().equals(request)).count();
  }

  private void answerAll() {
    while (!rig.calls.isEmpty()) {
      answerThoseUnderWay();
    }
  }

  private void answerThoseUnderWay() {
    var underWay = new ArrayList<>(rig.calls);
    rig.calls.clear();
    Collections.shuffle(underWay, new Random(1));
    underWay.forEach(call -> call.answer(200, "ok"));
    rig.passMillis(20);
  }
}
