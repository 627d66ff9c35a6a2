package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** This owner has had a charge's answer, and cannot ask for it again at once. */
class MissedAnswersTest {
  private static final int CONCURRENCY = 16;

  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(CONCURRENCY));
  private final List<String> lines = new ArrayList<>();
  private Rig.Call charge;

  @BeforeEach
  void charge() {
    rig.onLine = lines::add;
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(1));
        });
    charge = rig.calls.removeFirst();
  }

  @Test
  void aTimerWaitsForASlotToRepeatAnAnswerWhoseHandlerThrew() {
    fillSlots();
    rig.poison.add("charge=approved");
    charge.answer(200, "approved");
    rig.settle();
    rig.poison.clear();

    assertApprovedOnceSlotsAreFree();
  }

  @Test
  void andOneThatFoundNoRoom() {
    fillSlots();
    drop(charge);

    assertApprovedOnceSlotsAreFree();
  }

  @Test
  void itWaitsForRoomHoweverLong() {
    rig.service = MissedAnswersTest::drop;
    drop(charge);
    rig.passMillis(30_000);
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(1000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anAnswerForWhichTheNextOwnerHasNoRoomIsBroughtAgain() {
    rig.takeOver(rig.b);
    Rig.Call repeat = rig.calls.removeFirst();
    int bytes = 0;
    for (int more = 1 << 30; more > 0; more /= 2) {
      bytes += repeat.attempt().room().tryHold(bytes + more) ? more : 0;
    }
    assertThat(repeat.attempt().room().tryHold(bytes)).isTrue();
    charge.answer(200, "a".repeat(1000));
    rig.passMillis(200);
    assertThat(lines).isEmpty();

    rig.service = call -> call.answer(503, "down");
    rig.service.accept(repeat);
    rig.passMillis(200);

    assertThat(lines).containsExactly("charge=" + "a".repeat(1000));
  }

  @Test
  void andForASlowRepeat() {
    drop(charge);
    rig.passMillis(5000);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void butNotForACallThatWasFirstSentAfterItsTime() {
    drop(charge);
    rig.passMillis(1100);
    rig.service = MissedAnswersTest::drop;
    rig.turn("x", thing -> thing.calls.post("/", "later"));
    rig.passMillis(100);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(12_000);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerWaitsThroughAnOutageForAnAnswerThatFoundNoRoom() {
    drop(charge);
    rig.service = call -> call.answer(503, "down");
    rig.passMillis(1900);

    assertThat(lines).isEmpty();
  }

  private static void drop(Rig.Call call) {
    assertThat(call.attempt().room().tryHold(100 << 20)).isFalse();
    call.done().accept(new CallTransport.Failed(CallTransport.Failure.BROKEN, "no room"));
  }

  private void fillSlots() {
    rig.turn("other", it -> IntStream.range(0, 30).forEach(_ -> it.calls.post("/", "slow")));
  }

  private void assertApprovedOnceSlotsAreFree() {
    rig.passMillis(5000);
    assertThat(rig.calls)
        .hasSize(CONCURRENCY * 7 / 8)
        .noneMatch(it -> it.request().equals("charge"));
    rig.service = call -> call.answer(200, "approved");
    rig.calls.forEach(rig.service);
    rig.passMillis(100);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }
}
