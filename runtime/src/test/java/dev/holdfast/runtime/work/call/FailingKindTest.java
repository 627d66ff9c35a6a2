package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refunds are a kind of call of their own, and the service fails for that kind alone. */
class FailingKindTest {
  private static final int CONCURRENCY = 160;

  /** More than repeats may leave hanging, and fewer than there are slots. */
  private static final int NEARLY_ALL_SLOTS = 145;

  private Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(CONCURRENCY));
  private final List<String> lines = new ArrayList<>();
  private final List<Rig.Call> charges = new ArrayList<>();
  private final Map<String, Calls<String>> refundsOf = new HashMap<>();
  private Consumer<Rig.Call> onRefund = _ -> {};
  private boolean refundedThrows;

  @BeforeEach
  void declare() {
    rig.onLine = lines::add;
    rig.declarations =
        self ->
            refundsOf.put(
                self.id(),
                self.calls("refunds", "service", String.class, Void.class, (_, _) -> refunded()));
  }

  private void refunded() {
    if (refundedThrows) {
      throw new IllegalStateException("cannot take a refund's answer");
    }
  }

  @ParameterizedTest
  @CsvSource({"x, 0, 1200", "x, 1, 1200", "x, 3, 400", "other, 0, 1200", "other, 3, 400"})
  void aChargeHasAllTheTimeUntilItsTimerThoughRefundsHang(
      String refunder, int refusals, int takesMillis) {
    refunds(refunder, NEARLY_ALL_SLOTS);
    charge("x", 4000);
    takeOver();
    for (int attempt = 0; attempt <= refusals; attempt++) {
      rig.passMillis(400);
      assertThat(charges).as("attempt %d", attempt).hasSize(1);
      rig.passMillis(takesMillis);
      charges.removeFirst().answer(attempt < refusals ? 502 : 200, "approved");
    }
    rig.passMillis(5000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void retriesThatHangLeaveSlotsForNewCalls() {
    refunds("x", 300);
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    onRefund = call -> call.answer(503, "down");
    takeOver();
    rig.passMillis(990);
    onRefund = _ -> {};
    for (int i = 0; i < 20; i++) {
      // The first answer ends the slow rate for a service that is down.
      charge("other", 60_000);
      rig.passMillis(100);
      assertThat(charges).as("charge %d", i).hasSize(1);
      charges.removeFirst().answer(200, "approved");
      rig.passMillis(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedRefundsThatHangLeaveASlotForAChargesRetries(boolean missed) {
    charge("x", 3000);
    if (missed) {
      takeOver();
      var answered = new HashSet<String>();
      refundedThrows = true;
      onRefund =
          call -> {
            if (answered.add(call.attempt().idempotencyKey())) {
              call.answer(200, "refunded");
            }
          };
    }
    refunds("other", 300);
    rig.turn("other", thing -> thing.timers.set("other's", Duration.ofSeconds(1)));
    if (!missed) {
      takeOver();
    }
    for (int millis = 0; millis < 5000; millis += 10) {
      int status = millis < 2990 ? 503 : 200;
      charges.forEach(call -> call.answer(status, "approved"));
      charges.clear();
      rig.passMillis(10);
    }

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChargesRetryDoesNotQueueBehindItsObjectsRefusedRefunds(boolean chargeIsNewest) {
    refunds("x", chargeIsNewest ? 1000 : 1);
    charge("x", 5000);
    refunds("x", chargeIsNewest ? 1 : 1000);
    onRefund = call -> call.answer(503, "down");
    takeOver();
    for (int millis = 0; millis < 7000; millis += 10) {
      int status = millis < 4990 ? 503 : 200;
      charges.forEach(call -> call.answer(status, "approved"));
      charges.clear();
      rig.passMillis(10);
    }

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void aNewChargeDoesNotWaitForItsShardsNewRefunds(int afterMillis) {
    onRefund = call -> call.answer(500, "broken");
    serve();
    refunds("other", 3000);
    rig.passMillis(afterMillis);
    charge("x", 60_000);
    rig.passMillis(200);

    assertThat(charges).hasSize(1);
  }

  @Test
  void evenIfAnEarlierChargeKeepsFailing() {
    onRefund = call -> call.answer(500, "broken");
    serve();
    rig.turn("x", it -> it.calls.post("/", "pending"));
    refunds("other", 3000);
    rig.passMillis(2000);
    rig.turn("x", it -> it.calls.post("/", "pending"));
    rig.passMillis(200);
    charge("x", 60_000);
    rig.passMillis(200);

    assertThat(charges).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"18, 2000", "1100, 300"})
  void orIfManyHaveOneAfterAnother(int pending, int everyMillis) {
    onRefund = call -> call.answer(500, "broken");
    serve();
    IntStream.range(0, 20).forEach(_ -> refunds("other", 1000));
    rig.passMillis(2000);
    for (int i = 0; i < pending; i++) {
      rig.turn("x", it -> it.calls.post("/", "pending"));
      rig.passMillis(everyMillis);
    }
    charge("x", 60_000);
    rig.passMillis(200);

    assertThat(charges).hasSize(1);
  }

  @Test
  void aNewChargeIsSentThoughOneThatFailsIsMadeJustAfterIt() {
    onRefund = call -> call.answer(500, "broken");
    serve();
    refunds("other", 3000);
    rig.passMillis(2000);
    rig.turn("x", it -> List.of("charge", "pending").forEach(call -> it.calls.post("/", call)));
    rig.passMillis(200);

    assertThat(charges).hasSize(1);
  }

  @Test
  void aNewChargeIsSentThoughRefusedRefundsOverflowMemory() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    declare();
    onRefund = call -> call.answer(500, "broken");
    serve();
    refunds("other", 3000);
    charge("x", 60_000);
    rig.passMillis(200);

    assertThat(charges).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1024, 1025})
  void theNextOwnerDoubtsAChargeHoweverManyWentAheadBeforeIt(int pending) {
    onRefund = call -> call.answer(500, "broken");
    serve();
    IntStream.range(0, 20).forEach(_ -> refunds("other", 1000));
    rig.passMillis(2000);
    for (int i = 0; i < pending; i++) {
      rig.turn("other", it -> it.calls.post("/", "pending"));
      rig.passMillis(300);
    }
    charge("x", 1000);
    rig.passMillis(200);
    assertThat(charges).hasSize(1);
    charges.clear();

    rig.wallOffsetMillis += 5000;
    takeOver();
    rig.passMillis(500);
    charges.removeFirst().answer(200, "approved");
    rig.passMillis(1000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerThatNamesItsChargeDoesNotWaitForInheritedRefunds() {
    onRefund = call -> call.answer(500, "broken");
    serve();
    refunds("x", 3000);
    rig.passMillis(1000);
    charge("x", 1000);
    rig.passMillis(200);
    assertThat(charges).hasSize(1);
    charges.clear();

    var refunds = new ArrayList<Rig.Call>();
    onRefund = onRefund.andThen(refunds::add);
    rig.wallOffsetMillis += 5000;
    takeOver();
    rig.passMillis(500);
    charges.removeFirst().answer(200, "approved");
    assertThat(refunds).hasSizeLessThan(1000);
    rig.passMillis(1000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aChargeGoesAheadThoughNewerOnesComeFasterThanTheLogSyncs() {
    onRefund = call -> call.answer(500, "broken");
    serve();
    refunds("other", 3000);
    rig.passMillis(1000);

    sellFor(500);

    assertThat(charges).isNotEmpty();
  }

  @Test
  void newRefundsThatHangLeaveSlotsForCharges() {
    serve();
    charge("x", 60_000);
    refunds("other", 1000);

    charge("y", 60_000);

    assertThat(charges).hasSize(2);
  }

  @Test
  void refundsThatHangLeaveASlotForANodesFirstCharge() {
    serve();
    refunds("other", 1000);

    charge("y", 60_000);

    assertThat(charges).hasSize(1);
  }

  @Test
  void answeredChargesDoNotEndTheBackOffOfRefusedRefunds() {
    var attempts = new ArrayList<Rig.Call>();
    onRefund = call -> call.answer(500, "broken");
    serve();
    refunds("other", 3000);
    rig.passMillis(2000);
    onRefund = onRefund.andThen(attempts::add);

    for (int i = 0; i < 20; i++) {
      charge("x", 60_000);
      charges.removeFirst().answer(200, "approved");
      rig.passMillis(100);
    }

    assertThat(attempts).as("50 a second").hasSizeBetween(90, 110);
  }

  /** A new charge is queued in every round trip of the log. */
  private void sellFor(int millis) {
    rig.log.syncs = false;
    for (int passed = 0; passed < millis; passed += 20) {
      rig.owner()
          .submit(
              rig.post(
                  "show",
                  thing -> {
                    thing.calls.post("/", "charge");
                    return "held";
                  }));
      rig.passMillis(10);
      rig.log.syncThrough(rig.log.length());
      rig.settle();
      rig.passMillis(10);
    }
  }

  private void takeOver() {
    serve();
    rig.takeOver(rig.b);
  }

  private void serve() {
    rig.service =
        call -> {
          if (call.request().equals("charge")) {
            charges.add(call);
          } else {
            onRefund.accept(call);
          }
        };
  }

  private void charge(String id, int expiryMillis) {
    rig.turn(
        id,
        thing -> {
          var charge = thing.calls.start("/", "charge");
          thing.timers.set("expiry", Duration.ofMillis(expiryMillis), List.of(charge));
        });
  }

  private void refunds(String id, int count) {
    rig.turn(
        id, _ -> IntStream.range(0, count).forEach(_ -> refundsOf.get(id).post("/", "refund")));
  }
}
