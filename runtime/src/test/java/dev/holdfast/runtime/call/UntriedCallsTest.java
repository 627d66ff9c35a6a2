package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new owner doubts every call that has had an attempt, and hardly any other. */
class UntriedCallsTest {
  private final List<String> lines = new ArrayList<>();
  private Rig rig;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogThatNobodyHasSentMakesNoTimerASecondLate(boolean onDisk) {
    startWithABacklog(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    rig.passMillis(1000);
    takeOverAfterAnOutage(rig.b);
    rig.passMillis(900);

    assertThat(lines).contains("expiry");
    rig.passMillis(40_000);
    assertThat(lines).containsOnlyOnce("2999=approved", "charge=approved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAfterAFurtherTakeover(boolean onDisk) {
    startWithABacklog(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    rig.passMillis(500);
    rig.takeOver(rig.b);
    rig.turn("x", it -> IntStream.range(0, 1000).forEach(i -> it.calls.post("/", "more" + i)));
    rig.passMillis(1000);
    takeOverAfterAnOutage(rig.a);
    rig.passMillis(900);

    assertThat(lines).contains("expiry");
  }

  @Test
  void noCallPassesTheMarkThatAMajorityHas() {
    startWithABacklog(Limits.DEFAULTS);
    rig.passMillis(1000);
    rig.log.syncs = false;
    rig.service = rig.calls::add;
    rig.passMillis(2000);
    List<String> lost = rig.calls.stream().map(call -> call.request() + "=approved").toList();
    assertThat(lost).isNotEmpty();

    lines.clear();
    takeOverAfterAnOutage(rig.b);
    rig.passMillis(3000);

    assertThat(lines.subList(0, lines.indexOf("expiry"))).containsAll(lost);
  }

  @Test
  void aSuccessorMovesTheMarkBeforeItSendsAnInheritedCall() {
    startWithABacklog(Limits.DEFAULTS);
    rig.passMillis(500);
    rig.takeOver(rig.b);
    rig.passMillis(1000);
    rig.service = rig.calls::add;
    rig.passMillis(1000);
    List<String> lost = rig.calls.stream().map(call -> call.request() + "=approved").toList();
    assertThat(lost).hasSizeGreaterThan(90);

    takeOverAfterAnOutage(rig.a);
    rig.passMillis(3000);

    assertThat(lines.subList(0, lines.indexOf("expiry"))).containsAll(lost);
  }

  @Test
  void afterALossEveryCallIsInDoubt() {
    startWithABacklog(Limits.DEFAULTS);
    rig.passMillis(1000);
    rig.wallOffsetMillis += 5000;
    rig.acceptLoss(rig.b);
    rig.passMillis(40_000);

    assertThat(lines).containsSubsequence("charge=approved", "expiry");
  }

  @Test
  void theMarkCostsABacklogNoneOfItsRateAndIsDroppedWithIt() {
    startWithABacklog(Limits.DEFAULTS);
    rig.passMillis(30_100);
    assertThat(lines).contains("charge=approved");

    rig.turn("x", thing -> thing.count.add(1));
    int entries = rig.log.length();
    for (int i = 0; i < 100; i++) {
      rig.turn("x", thing -> thing.calls.post("/", "alone"));
      rig.passMillis(50);
    }

    assertThat(rig.log.length() - entries).as("an entry for each call and answer").isEqualTo(200);
  }

  @Test
  void norMuchOfItIfTheLogIsSlow() {
    startWithABacklog(Limits.DEFAULTS);
    rig.log.syncs = false;
    for (int millis = 0; millis < 36_000; millis += 200) {
      int appended = rig.log.length();
      rig.passMillis(200);
      rig.log.syncThrough(appended);
    }

    assertThat(lines).contains("charge=approved");
  }

  private void startWithABacklog(Limits limits) {
    rig = new Rig(limits, Rig.SERVICE.withRatePerSecond(100));
    rig.onLine = lines::add;
    rig.service = call -> call.answer(200, "approved");
    rig.turn(
        "x",
        thing -> {
          IntStream.range(0, 3000).forEach(i -> thing.calls.post("/", "" + i));
          thing.calls.post("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(4));
        });
  }

  private void takeOverAfterAnOutage(Rig.Site successor) {
    rig.service = call -> call.answer(200, "approved");
    rig.wallOffsetMillis += 5000;
    rig.takeOver(successor);
  }
}
