package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Headers;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service that says when it wants a call again. */
class RetryAfterTest {
  private static final long NOW_MILLIS = Instant.parse("2027-01-08T09:00:00Z").toEpochMilli();

  private final List<String> attempts = new ArrayList<>();
  private int workLeft = 100_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectsThatWaitNeedNoWorker(boolean isInherited) {
    Rig rig = rigWith(Rig.limits(16 << 10, 1));
    IntStream.range(0, 40).forEach(i -> rig.turn("x" + i, x -> x.calls.post("/", "patient")));
    if (isInherited) {
      rig.takeOver(rig.b);
    }
    rig.passMillis(5000);

    int before = workLeft;
    rig.passMillis(100_000);
    assertThat(workLeft).isEqualTo(before);
    assertThat(attempts).hasSize(40);

    rig.passMillis(20_000);
    assertThat(attempts).hasSize(80);
  }

  @Test
  void aCrowdThatWaitsHoldsUpNoOtherRepeat() {
    Rig rig = rigWith(Limits.DEFAULTS);
    IntStream.range(0, 300).forEach(i -> rig.turn("x" + i, x -> x.calls.post("/", "patient")));
    rig.passMillis(20_000);

    rig.turn("y", y -> y.calls.post("/", "unlucky"));
    rig.passMillis(1000);

    assertThat(Collections.frequency(attempts, "unlucky")).isGreaterThan(2);
  }

  @Test
  void takeoversDoNotShortenTheWait() {
    Rig rig = rigWith(Limits.DEFAULTS);
    rig.turn("x", x -> List.of("patient", "unlucky").forEach(it -> x.calls.post("/", it)));
    for (int i = 0; i < 10; i++) {
      rig.passMillis(10_000);
      rig.takeOver(i % 2 == 0 ? rig.b : rig.a);
    }

    rig.passMillis(19_990);
    assertThat(attempts).containsOnlyOnce("patient");
    rig.passMillis(20);
    assertThat(Collections.frequency(attempts, "patient")).isEqualTo(2);
  }

  @Test
  void aClockThatIsSetBackDelaysNoBackOffAndLengthensTheWaitToAnHourAtMost() {
    Rig rig = rigWith(Limits.DEFAULTS);
    rig.turn("x", x -> List.of("patient", "unlucky").forEach(it -> x.calls.post("/", it)));
    rig.passMillis(20_000);
    attempts.clear();

    rig.wallOffsetMillis -= Duration.ofDays(1).toMillis();
    rig.passMillis(4000);
    assertThat(attempts).containsOnly("unlucky");

    IntStream.range(0, 3600 + 120).forEach(_ -> rig.leap(Duration.ofSeconds(1)));
    assertThat(attempts).contains("patient");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "20",
        "Fri, 08 Jan 2027 09:00:20 GMT",
        "Friday, 08-Jan-27 09:00:20 GMT",
        "Fri Jan  8 09:00:20 2027"
      })
  void eachFormIsReadWhateverTheNodesClockSays(String value) {
    Headers headers = Headers.NONE.with("Retry-After", value);
    Headers dated = headers.with("Date", "Fri, 08 Jan 2027 09:00:00 GMT");

    assertThat(RetryAfter.notBeforeMillis(headers, NOW_MILLIS)).isEqualTo(NOW_MILLIS + 20_000);
    assertThat(RetryAfter.notBeforeMillis(dated, NOW_MILLIS + 60_000))
        .isEqualTo(NOW_MILLIS + 80_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "soon", "-5", "Fri, 08 Jan 2027 08:00:00 GMT"})
  void anyOtherValueAsksForNoWait(String value) {
    assertThat(RetryAfter.notBeforeMillis(Headers.NONE.with("Retry-After", value), NOW_MILLIS))
        .isZero();
  }

  @Test
  void aWaitThatOutlastsAnEvictionEndsOnTimeAfterAClockWasSetBack() {
    var rig = new Rig();
    rig.service =
        call -> {
          attempts.add(call.request());
          call.done()
              .accept(new Answered(429, new byte[0], Headers.NONE.with("Retry-After", "900")));
        };
    rig.turn("x", x -> x.calls.post("/", "before"));
    rig.wallOffsetMillis -= Duration.ofDays(1).toMillis();
    rig.passMillis(5000);
    rig.turn("x", x -> x.calls.post("/", "after"));
    attempts.clear();

    IntStream.range(0, 899).forEach(_ -> rig.leap(Duration.ofSeconds(1)));
    assertThat(attempts).isEmpty();
    rig.passMillis(2000);
    assertThat(attempts).containsExactly("after");

    IntStream.range(0, 2700).forEach(_ -> rig.leap(Duration.ofSeconds(1)));
    assertThat(attempts).containsSubsequence("after", "after", "after", "before");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerOwnerTellsItsSuccessorOfAWaitThatItCouldNotSave(boolean repeatIsUnderWay) {
    Rig rig = rigWith(Limits.DEFAULTS);
    Consumer<Rig.Call> refusing = rig.service;
    rig.service = rig.calls::add;
    rig.turn("x", x -> x.calls.post("/", "charge"));
    rig.takeOver(rig.b);
    rig.passMillis(100);
    assertThat(rig.calls).hasSize(2);
    rig.service = refusing;
    if (!repeatIsUnderWay) {
      rig.calls.removeLast().answer(409, "busy");
      rig.settle();
    }

    Headers wait = Headers.NONE.with("Retry-After", "30");
    rig.calls.removeFirst().done().accept(new Answered(429, new byte[0], wait));
    rig.passMillis(20);
    rig.calls.forEach(it -> it.answer(409, "busy"));

    rig.passMillis(29_900);
    assertThat(attempts).isEmpty();
    rig.passMillis(150);
    assertThat(attempts).containsExactly("charge");
  }

  @Test
  void aWaitThatWasPassedOnOutlastsAFurtherTakeover() {
    Rig rig = rigWith(Limits.DEFAULTS);
    Consumer<Rig.Call> refusing = rig.service;
    rig.service = rig.calls::add;
    rig.turn("x", x -> x.calls.post("/", "patient"));
    rig.takeOver(rig.b);
    rig.passMillis(100);
    rig.service = refusing;
    refusing.accept(rig.calls.removeFirst());
    rig.passMillis(100);

    rig.takeOver(rig.a);
    rig.passMillis(5_000);

    assertThat(attempts).hasSize(1);
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aSuccessorKeepsToAWaitOfWhichOnlyADeadOwnerHeard() {
    Rig rig = rigWith(Limits.DEFAULTS);
    Consumer<Rig.Call> refusing = rig.service;
    rig.service = rig.calls::add;
    rig.turn("x", x -> x.calls.post("/", "patient"));
    rig.log.syncs = false;
    rig.service = refusing;
    refusing.accept(rig.calls.removeFirst());
    rig.settle();

    rig.takeOver(rig.b);
    rig.passMillis(5_000);

    assertThat(attempts).as("the known bug is gone").hasSizeGreaterThan(1);
    Assumptions.abort("known bug: journal/bugs/a-handover-forgot-a-retry-after.md");
  }

  private Rig rigWith(Limits limits) {
    var rig = new Rig(limits, Rig.SERVICE);
    rig.service =
        call -> {
          attempts.add(call.request());
          Headers headers =
              call.request().equals("patient")
                  ? Headers.NONE.with("Retry-After", "120")
                  : Headers.NONE;
          call.done().accept(new Answered(503, new byte[0], headers));
        };
    rig.delaysWork =
        _ -> {
          assertThat(--workLeft).as("the node spins").isPositive();
          return false;
        };
    return rig;
  }
}
