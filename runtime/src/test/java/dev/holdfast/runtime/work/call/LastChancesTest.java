package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two holds of one object, whose inherited charges are backing off in an outage. */
class LastChancesTest {
  private final List<String> lines = new ArrayList<>();
  private Rig rig = new Rig();

  @Test
  void aTimerIsNotDeniedItsChanceByTheOneBeforeIt() {
    takeOverInAnOutage();
    rig.passMillis(7050);
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(6000);

    assertThat(lines).containsSubsequence("second=approved", "second expires");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 400})
  void bothAreRepeatedWheneverTheServiceRecoversAndHoweverSlowlyItFailed(int failureMillis) {
    for (int recoveryMillis = 6900; recoveryMillis <= 7700; recoveryMillis += 50) {
      lines.clear();
      rig = new Rig();
      takeOverInAnOutage();
      var failing = new TreeMap<Long, List<Rig.Call>>();
      rig.service =
          call ->
              failing
                  .computeIfAbsent(rig.wallMillis() + failureMillis, _ -> new ArrayList<>())
                  .add(call);
      for (int millis = 0; millis < 9000; millis += 10) {
        if (millis == recoveryMillis) {
          rig.service = call -> call.answer(200, "approved");
        }
        while (!failing.isEmpty() && failing.firstKey() <= rig.wallMillis()) {
          failing.pollFirstEntry().getValue().forEach(call -> call.answer(503, "down"));
        }
        rig.passMillis(10);
      }

      assertThat(lines)
          .as("a recovery at %d ms", recoveryMillis)
          .containsSubsequence("second=approved", "second expires");
    }
  }

  @Test
  void bothAreRepeatedAmongSoManyCallsThatTheServiceCountsAsDown() {
    rig.turn("other", it -> IntStream.range(0, 1000).forEach(i -> it.calls.post("/", "" + i)));
    takeOverInAnOutage();
    rig.passMillis(7700);
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(6000);

    assertThat(lines).containsSubsequence("second=approved", "second expires");
  }

  @Test
  void aStreamOfTimersHasACallSentFiveTimesASecondAtMost() {
    for (int i = 0; i < 500; i++) {
      int number = i;
      rig.turn("x", it -> it.timers.set("t" + number, Duration.ofMillis(10_000 + 10 * number)));
    }
    takeOverInAnOutage();
    rig.passMillis(10_000);
    lines.clear();
    var attempts = new ArrayList<String>();
    rig.service =
        call -> {
          attempts.add(call.request());
          call.answer(503, "down");
        };
    rig.passMillis(5250);

    assertThat(lines).isEmpty();
    assertThat(attempts).filteredOn("first"::equals).hasSizeLessThanOrEqualTo(27);
  }

  private void takeOverInAnOutage() {
    rig.onLine = lines::add;
    hold("first", 7000);
    hold("second", 7700);
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
  }

  private void hold(String name, long millis) {
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", name);
          thing.timers.set(name + " expires", Duration.ofMillis(millis));
        });
  }
}
