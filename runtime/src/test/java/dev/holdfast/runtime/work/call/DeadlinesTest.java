package dev.holdfast.runtime.work.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Headers;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.runtime.node.shard.ShardEngine;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.TroubledCall;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call expires only if it has had no answer, and can have none. */
class DeadlinesTest {
  /** It has 4 MiB for answers. */
  private final Rig rig =
      new Rig(Limits.DEFAULTS.withMemory(128 << 20, 256 << 20, 8 << 20, 0), Rig.SERVICE);

  private final List<String> results = new ArrayList<>();
  private HttpCaller<String> charges;
  private int throwsLeft;

  @BeforeEach
  void declare() {
    rig.declarations =
        self -> charges = self.httpCaller("charge", "service", String.class, (_, it) -> handle(it));
  }

  @Test
  void anAttemptUnderWayOutlastsAWaitThatAFormerOwnerPassesOn() {
    charge();
    rig.takeOver(rig.b);
    rig.passMillis(100);
    refuseFor30Seconds();
    rig.passMillis(3000);

    answer("approved");

    assertThat(results).containsExactly("approved");
  }

  @Test
  void aCallThatAnOperatorEndsExpires() {
    chargeInVain();

    endTheCall();
    rig.passMillis(60_000);

    assertThat(results).containsExactly("expired");
    assertThat(rig.calls).isEmpty();
    assertThat(rig.troubledCalls()).isEmpty();
  }

  @Test
  void aTimerThatFallsDueDoesNotExpireItUnderItsAttempt() {
    rig.turn(
        "x",
        x ->
            x.timers.set(
                "expiry",
                Duration.ofSeconds(3),
                List.of(charges.start(CallRequest.post("/"), ""))));
    rig.calls.removeFirst().answer(503, "down");
    rig.passMillis(100);
    Rig.Call attempt = rig.calls.removeFirst();

    endTheCall();
    rig.passMillis(6000);
    attempt.done().accept(new Answered(200, "approved".getBytes(UTF_8)));
    rig.passMillis(60_000);

    assertThat(results).containsExactly("approved");
  }

  @ParameterizedTest
  @CsvSource({"false, approved", "false, unknown", "true, approved", "true, unknown"})
  void butOnlyOnceAnAttemptThatIsUnderWayHasHadItsTime(boolean isTakenOver, String outcome) {
    chargeInVain();
    while (rig.calls.isEmpty()) {
      rig.passMillis(100);
    }
    Rig.Call attempt = rig.calls.removeFirst();

    endTheCall();
    endTheCall();
    if (isTakenOver) {
      rig.takeOver(rig.b);
    }
    rig.passMillis(1000);
    if (outcome.equals("approved")) {
      attempt.done().accept(new Answered(200, outcome.getBytes(UTF_8)));
    }
    rig.passMillis(60_000);

    assertThat(results).containsExactly(outcome);
    assertThat(rig.calls).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsItSentAgainUnderASlowerClock(boolean isTakenOver) {
    chargeInVain();
    while (rig.calls.isEmpty()) {
      rig.passMillis(100);
    }
    rig.calls.clear();

    endTheCall();
    rig.wallOffsetMillis -= 60_000;
    if (isTakenOver) {
      rig.takeOver(rig.b);
    }
    rig.passMillis(120_000);

    assertThat(rig.calls).isEmpty();
    assertThat(results).containsExactly("unknown");
  }

  private void chargeInVain() {
    rig.service = call -> call.answer(503, "down");
    rig.turn("x", _ -> charges.start(CallRequest.post("/capture"), "memo"));
    rig.passMillis(20_000);
    rig.calls.clear();
    rig.service = rig.calls::add;
  }

  private void endTheCall() {
    TroubledCall call = rig.troubledCalls().getFirst();
    var obeyed = new ArrayList<Boolean>();
    ShardEngine shard = rig.owner().shards.engineOf(call.object()).orElseThrow();
    shard.endCall(call.object(), call.id(), obeyed::add);
    rig.passMillis(20);
    assertThat(obeyed).containsExactly(true);
  }

  @Test
  void butOneThatHasNotLeftKeepsToIt() {
    charge();
    rig.takeOver(rig.b);
    rig.passMillis(100);
    assertThat(rig.calls.getLast().attempt().isWanted().getAsBoolean()).isTrue();

    refuseFor30Seconds();

    assertThat(rig.calls.getLast().attempt().isWanted().getAsBoolean()).isFalse();
  }

  @Test
  void anAnswerWhoseHandlerThrewIsHandledAgainWithNoLateAttempt() {
    throwsLeft = 2;
    charge();
    rig.passMillis(2000);

    answer("approved");
    rig.passMillis(5000);

    assertThat(results).containsExactly("approved");
    assertThat(rig.calls).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 500_000})
  void oneThatCannotBeHandledIsParkedInPlaceOfAnExpiry(int bytes) {
    throwsLeft = Integer.MAX_VALUE;
    charge();
    rig.passMillis(2000);

    answer("x".repeat(bytes));
    rig.takeOver(rig.b);
    rig.passMillis(10_000);
    assertThat(results).isEmpty();
    assertThat(rig.parked()).hasSize(1);

    throwsLeft = 0;
    rig.retry("x");
    assertThat(results).singleElement().asString().hasSize(bytes);
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aLargeOneIsAskedForAgainWhileThereIsTime() {
    throwsLeft = 1;
    CallRequest request = CallRequest.post("/").withDeadline(Duration.ofSeconds(2));
    rig.turn("x", _ -> charges.start(request, "memo"));

    answer("x".repeat(40_000));
    rig.passMillis(1000);

    assertThat(rig.parked()).isEmpty();
    assertThat(rig.calls).hasSize(1);
  }

  /** Expected to fail. */
  @Test
  void andNeedsNoOperatorForOneThrowWhenThereIsNone() {
    throwsLeft = 1;
    charge();
    rig.passMillis(2000);

    answer("x".repeat(40_000));
    rig.passMillis(5000);

    assertThat(rig.parked()).as("the known bug still shows").hasSize(1);
    Assumptions.abort("known bug: journal/bugs/an-answered-call-expired.md");
  }

  @Test
  void anAnswerThatFindsNoRoomIsNotTakenForAnExpiry() {
    answerFourLateAndAtLength();
    rig.passMillis(5000);

    assertThat(results).extracting(String::length).hasSize(4).containsOnly(900_000);
  }

  @Test
  void oneThatWaitsInAFileReachesTheNextOwner() {
    answerFourLateAndAtLength();
    rig.takeOver(rig.b);
    rig.passMillis(5000);

    assertThat(results).extracting(String::length).hasSize(4).containsOnly(900_000);
  }

  @Test
  void oneWithNoRoomOnDiskEitherIsNotDenied() {
    rig.hasAnswerFiles = false;
    answerFourLateAndAtLength();
    rig.passMillis(5000);

    assertThat(results).hasSize(4).filteredOn(it -> it.length() < 900_000).containsOnly("unknown");
  }

  @Test
  void anAnswerToAFormerOwnerIsAwaited() {
    charge();
    rig.passMillis(1100);
    rig.takeOver(rig.b);
    rig.passMillis(900);

    answer("approved");

    assertThat(results).containsExactly("approved");
  }

  @Test
  void itIsKeptIfItsHandlerThrows() {
    throwsLeft = 1;
    charge();
    rig.passMillis(1100);
    rig.takeOver(rig.b);

    answer("approved");
    rig.passMillis(5000);

    assertThat(results).containsExactly("approved");
  }

  @Test
  void afterAFormerOwnersTimeOutNobodyCanKnow() {
    charge();
    rig.passMillis(1100);
    rig.takeOver(rig.b);

    rig.passMillis(Rig.SERVICE.timeout().toMillis());
    assertThat(results).isEmpty();
    rig.passMillis(1000);
    assertThat(results).containsExactly("unknown");
  }

  @ParameterizedTest
  @CsvSource({"UNSENT,expired", "SILENT,expired", "BROKEN,unknown"})
  void anExpirySaysWhetherAnAnswerMayHaveBeenLost(Failure failure, String result) {
    charge();
    rig.passMillis(2000);

    rig.calls.removeFirst().done().accept(new Failed(failure, "it failed"));
    rig.passMillis(1000);

    assertThat(results).containsExactly(result);
  }

  @Test
  void aCallThatWaitsForASlotExpiresInTime() {
    rig.capacity = 1;
    rig.turn("x", _ -> charges.start(CallRequest.post("/hangs"), "memo"));
    charge();

    rig.passMillis(900);
    assertThat(results).isEmpty();
    rig.passMillis(1300);
    assertThat(results).containsExactly("expired");
    assertThat(rig.calls).hasSize(1);
  }

  @Test
  void soDoesOneThatWaitsForAConnection() {
    rig.writesCalls = false;
    rig.onRecall = () -> rig.calls.removeFirst().done().accept(new Failed(Failure.RECALLED, ""));
    charge();

    rig.passMillis(900);
    assertThat(results).isEmpty();
    rig.passMillis(1300);
    assertThat(results).containsExactly("expired");
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aWaitThatWasPassedOnOutlastsAFurtherTakeover() {
    CallRequest request = CallRequest.post("/").withDeadline(Duration.ofMinutes(1));
    rig.turn("x", _ -> charges.start(request, "memo"));
    rig.takeOver(rig.b);
    rig.passMillis(100);
    refuseFor30Seconds();
    rig.calls.clear();

    rig.takeOver(rig.a);

    rig.passMillis(29_000);
    assertThat(rig.calls).isEmpty();
    rig.passMillis(2000);
    assertThat(rig.calls).hasSize(1);
  }

  private void answerFourLateAndAtLength() {
    for (int i = 0; i < 4; i++) {
      charge();
    }
    rig.passMillis(2000);
    rig.calls.forEach(it -> it.done().accept(new Answered(200, new byte[900_000])));
  }

  private void charge() {
    CallRequest request = CallRequest.post("/").withDeadline(Duration.ofSeconds(1));
    rig.turn("x", _ -> charges.start(request, "memo"));
  }

  private void answer(String body) {
    rig.calls.removeFirst().done().accept(new Answered(200, body.getBytes(UTF_8)));
    rig.settle();
  }

  private void refuseFor30Seconds() {
    Headers wait = Headers.NONE.with("Retry-After", "30");
    rig.calls.removeFirst().done().accept(new Answered(429, new byte[0], wait));
    rig.passMillis(20);
  }

  private void handle(CallResult result) {
    switch (result) {
      case CallResult.Answered _ when throwsLeft > 0 -> {
        throwsLeft--;
        throw new IllegalStateException("a bug in handling a success");
      }
      case CallResult.Answered it -> results.add(new String(it.bytes(), UTF_8));
      case CallResult.Expired it -> results.add(it.mayHaveBeenAnswered() ? "unknown" : "expired");
    }
  }
}
