package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An approved charge is inherited among refunds that the service refuses or leaves hanging. */
class FailingNeighboursTest {
  private static final int CONCURRENCY = 80;

  private final List<String> lines = new ArrayList<>();
  private final List<Rig.Call> hanging = new ArrayList<>();
  private Rig rig;
  private int attempts;

  @ParameterizedTest
  @ValueSource(strings = {"x", "other"})
  void aChargeIsRepeatedAtOnceAmongRefusedCalls(String refunder) {
    start(Limits.DEFAULTS);
    refunds(refunder, 300);
    charge();
    refunds("x", 300);
    takeOver(call -> call.answer(503, "down"));
    rig.passMillis(1100);
    assertThat(lines).startsWith("charge=approved");

    rig.passMillis(850);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "other"})
  void aChargeIsRepeatedBehindMoreHangingCallsThanThereAreSlots(String refunder) {
    start(Limits.DEFAULTS);
    refunds(refunder, 300);
    charge();
    takeOver(hanging::add);
    rig.passMillis(1100);

    assertThat(lines).startsWith("charge=approved");
    assertThat(hanging).hasSizeLessThanOrEqualTo(CONCURRENCY);
  }

  @Test
  void aChargeIsRepeatedOnceMoreIfItsFirstRepeatIsRefused() {
    start(Limits.DEFAULTS);
    refunds("other", 300);
    charge();
    rig.service =
        call -> {
          if (!call.request().equals("charge")) {
            hanging.add(call);
          } else if (attempts++ == 0) {
            call.answer(503, "later");
          } else {
            call.answer(200, "approved");
          }
        };
    rig.takeOver(rig.b);
    rig.passMillis(2000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aChargeIsRepeatedAgainAndAgainWhileRetriesHangToo() {
    start(Limits.DEFAULTS);
    refunds("other", 300);
    charge();
    var refused = new HashSet<String>();
    rig.service =
        call -> {
          if (call.request().equals("charge")) {
            call.answer(attempts++ < 3 ? 503 : 200, "approved");
          } else if (refused.size() < 30 && refused.add(call.attempt().idempotencyKey())) {
            call.answer(503, "later");
          } else {
            hanging.add(call);
          }
        };
    rig.takeOver(rig.b);
    rig.passMillis(2000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @CsvSource({"x, true", "x, false", "other, true", "other, false"})
  void aChargeIsRepeatedThoughItIsOnDiskBehindFailingCalls(String refunder, boolean refused) {
    start(Rig.TINY_WINDOWS);
    refunds(refunder, 300);
    charge();
    takeOver(refused ? call -> call.answer(503, "down") : hanging::add);
    rig.passMillis(1100);

    assertThat(lines).startsWith("charge=approved");
  }

  @Test
  void ifItFindsNoSlotItsTimerWaitsForOne() {
    start(Limits.DEFAULTS);
    refunds("x", 300);
    charge();
    refunds("x", 300);
    takeOver(hanging::add);
    for (int round = 0; round < 20; round++) {
      rig.passMillis(10_000);
      List<Rig.Call> timedOut = List.copyOf(hanging);
      hanging.clear();
      timedOut.forEach(call -> call.answer(504, "timed out"));
    }

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aRepeatHasItsWholeTimeThoughTheServiceCountsAsDown() {
    start(Limits.DEFAULTS);
    refunds("other", 300);
    charge();
    refunds("other", 300);
    takeOver(call -> call.answer(503, "down"));
    rig.passMillis(900);
    rig.service =
        call -> {
          if (call.request().equals("charge")) {
            hanging.add(call);
          } else {
            call.answer(503, "down");
          }
        };
    rig.leap(Duration.ofMillis(250));
    rig.passMillis(750);
    hanging.forEach(call -> call.answer(200, "approved"));
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServiceThatIsWhollyDownIsNotFloodedAndNoTimerPassesItsCall(boolean onDisk) {
    start(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    refunds("other", 3000);
    refunds("x", 3000);
    charge();
    rig.service =
        call -> {
          attempts++;
          call.answer(503, "down");
        };
    rig.takeOver(rig.b);
    rig.passMillis(1950);

    assertThat(lines).isEmpty();
    // Those until the service counts as down, and then 50 a second.
    assertThat(attempts).isLessThanOrEqualTo(2 * CONCURRENCY + 110);
  }

  @Test
  void aLastChanceIsNotSlowedWhileTheServiceAnswersAnything() {
    start(Limits.DEFAULTS);
    charge();
    refunds("x", 1000);
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.passMillis(900);
    boolean[] due = {false};
    rig.service =
        call -> {
          String request = call.request();
          boolean answers = request.equals("new") || (request.equals("charge") && due[0]);
          call.answer(answers ? 200 : 503, "approved");
        };
    rig.turn("other", it -> it.calls.post("/", "new"));
    rig.passMillis(100);
    due[0] = true;
    rig.passMillis(2000);

    assertThat(lines).containsExactly("new=approved", "charge=approved", "expiry");
  }

  @Test
  void aChargeThatWasRefusedOnceIsRepeatedAgainBeforeItsTimerFires() {
    start(Limits.DEFAULTS);
    charge();
    refunds("x", 1000);
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.passMillis(900);
    approveOnlyTheCharge(call -> call.answer(503, "down"));
    rig.passMillis(2000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aChargeThatIsFetchedFromDiskIsRepeatedAfterOneRefusal() {
    start(Rig.TINY_WINDOWS);
    refunds("other", 300);
    charge();
    rig.service =
        call -> {
          boolean approves = call.request().equals("charge") && attempts++ > 0;
          call.answer(approves ? 200 : 503, approves ? "approved" : "later");
        };
    rig.takeOver(rig.b);
    rig.passMillis(2000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void andAfterItsHandlerHasThrown() {
    start(Rig.TINY_WINDOWS);
    refunds("other", 300);
    charge();
    rig.service =
        call -> {
          boolean isCharge = call.request().equals("charge");
          if (isCharge && attempts++ > 0) {
            rig.poison.clear();
          }
          call.answer(isCharge ? 200 : 503, "approved");
        };
    rig.poison.add("charge=approved");
    rig.takeOver(rig.b);
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aPlainTimersChargeIsRepeatedAheadOfAnotherObjectsRefunds(boolean onDisk, boolean refused) {
    inheritAPlainTimersChargeBehindRefunds("other", onDisk, refused);

    assertThat(lines).startsWith("charge=approved");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aPlainTimersChargeIsRepeatedAheadOfItsOwnObjectsRefunds(boolean onDisk, boolean refused) {
    inheritAPlainTimersChargeBehindRefunds("x", onDisk, refused);

    assertThat(lines).startsWith("charge=approved").doesNotContain("expiry");
  }

  private void inheritAPlainTimersChargeBehindRefunds(
      String refunder, boolean onDisk, boolean refused) {
    start(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    refunds(refunder, 300);
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(1));
        });
    takeOver(refused ? call -> call.answer(503, "down") : hanging::add);
    rig.passMillis(1100);
  }

  private void start(Limits limits) {
    rig = new Rig(limits, Rig.SERVICE.withConcurrency(CONCURRENCY));
    rig.onLine = lines::add;
  }

  private void charge() {
    rig.turn(
        "x",
        thing -> {
          var charge = thing.calls.start("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(1), List.of(charge));
        });
  }

  private void refunds(String id, int count) {
    rig.turn(id, it -> IntStream.range(0, count).forEach(_ -> it.calls.post("/", "refund")));
  }

  /** Every call that the new owner inherits is in doubt. */
  private void takeOver(Consumer<Rig.Call> refunds) {
    approveOnlyTheCharge(refunds);
    rig.takeOver(rig.b);
  }

  private void approveOnlyTheCharge(Consumer<Rig.Call> refunds) {
    rig.service =
        call -> {
          if (call.request().equals("charge")) {
            call.answer(200, "approved");
          } else {
            refunds.accept(call);
          }
        };
  }
}
