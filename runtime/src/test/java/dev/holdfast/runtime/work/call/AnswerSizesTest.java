package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerSizesTest {
  private static final String LARGE = "x".repeat(900_000);

  /** It has 4 MiB for answers. */
  private final Rig rig =
      new Rig(Limits.DEFAULTS.withMemory(128 << 20, 256 << 20, 8 << 20, 0), Rig.SERVICE);

  private final List<String> handled = new ArrayList<>();
  private Calls<String> calls;

  record Nothing() {}

  record Verdict(String status) {}

  @Test
  void largeAnswersAreHeldOnlyAsFarAsThereIsRoomAndAllAreHandledInTheEnd() {
    declare(String.class);
    holdLargeAnswers("x", 30);
    assertThat(handled).hasSizeBetween(1, 2);
    rig.passMillis(5000);
    assertThat(rig.calls).as("attempts whose answers could not fit").isEmpty();

    rig.log.syncs = true;
    rig.service = call -> call.answer(200, LARGE);
    rig.passMillis(20_000);

    assertThat(handled).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void theyLeaveRoomForOtherObjectsSmallAnswers() {
    declare(String.class);
    call("y", 1);
    Rig.Call small = rig.calls.removeLast();
    holdLargeAnswers("x", 30);

    small.answer(200, "y".repeat(10_000));
    rig.settle();

    assertThat(handled).contains("y0");
  }

  @Test
  void aCallWhoseAnswersAreTooLargeIsParkedAndARetrySendsItAgain() {
    var keys = new ArrayList<String>();
    declare(String.class);
    rig.service =
        call -> {
          keys.add(call.attempt().idempotencyKey());
          call.done().accept(new CallTransport.Oversized(200));
        };
    call("x", 1);
    rig.passMillis(60_000);
    assertThat(keys).hasSize(10);
    assertThat(handled).isEmpty();
    assertThat(rig.parked()).singleElement().asString().contains("larger than 1 MiB");

    rig.service = rig.calls::add;
    rig.takeOver(rig.b);
    rig.retry("x");
    assertThat(keys).containsOnly(rig.calls.getFirst().attempt().idempotencyKey());
    rig.calls.removeFirst().answer(200, "small");
    rig.settle();

    assertThat(handled).containsExactly("x0");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aBodyOfAnySizeWillDoForVoidButNotUnderAStatusThatIsNoAnswer() {
    declare(Void.class);
    rig.service = call -> call.done().accept(new CallTransport.Oversized(503));
    call("x", 1);
    rig.passMillis(60_000);
    assertThat(handled).isEmpty();
    assertThat(rig.parked()).isEmpty();

    rig.service = call -> call.done().accept(new CallTransport.Oversized(200));
    rig.passMillis(5000);

    assertThat(handled).containsExactly("x0");
  }

  @Test
  void aFencedShardGivesItsRoomBack() {
    declare(String.class);
    holdLargeAnswers("x", 4);
    rig.service = call -> call.answer(200, LARGE);
    rig.takeOver(rig.a);
    rig.passMillis(2000);

    assertThat(rig.a.shards.stats().pendingCalls()).isZero();
  }

  @Test
  void aTimerDoesNotPassAnAnswerThatHadToBeDropped() {
    declare(String.class);
    rig.onLine = handled::add;
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofMillis(1)));
    holdLargeAnswers("x", 4);
    rig.log.syncs = true;
    rig.service = call -> call.answer(200, LARGE);
    rig.passMillis(500);

    assertThat(handled).hasSize(5).endsWith("expiry");
  }

  @Test
  void norOneThatWaitsSecondsForItsRoom() {
    declare(String.class);
    rig.onLine = handled::add;
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(2)));
    holdLargeAnswers("x", 4);
    rig.passMillis(4000);
    rig.log.syncs = true;
    rig.service = call -> call.answer(200, LARGE);
    rig.passMillis(5000);

    assertThat(handled).hasSize(5).endsWith("expiry");
  }

  @Test
  void norAfterAResumeOneThatWasTooLargeToParkWithItsCall() {
    declare(String.class);
    rig.onLine = handled::add;
    rig.turn("x", _ -> calls.post("/", "q".repeat(1_800_000)));
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    rig.engine().objects().quarantine().suspend(new ObjectAddress("thing", "x"));
    rig.settle();
    rig.calls.removeFirst().answer(200, LARGE);
    rig.passMillis(3000);
    assertThat(rig.parked()).hasSize(1);

    rig.retry("x");
    rig.calls.removeFirst().answer(200, LARGE);
    rig.passMillis(1000);

    assertThat(handled).extracting(it -> it.substring(0, 3)).containsExactly("qqq", "exp");
  }

  @ParameterizedTest
  @ValueSource(classes = {Void.class, Nothing.class, String.class})
  void anEmptyBodyIsAnAnswerWhereNothingIsNeededOfIt(Class<?> type) {
    answerWithNoContent(type);

    assertThat(handled).containsExactly("x0");
    assertThat(rig.calls).isEmpty();
  }

  @Test
  void butNotWhereSomethingIs() {
    answerWithNoContent(Verdict.class);

    assertThat(handled).isEmpty();
    assertThat(rig.calls).hasSize(1);
  }

  private void answerWithNoContent(Class<?> type) {
    declare(type);
    call("x", 1);
    rig.calls.removeFirst().done().accept(new CallTransport.Answered(204, new byte[0]));
    rig.passMillis(100);
  }

  private void declare(Class<?> answer) {
    rig.declarations =
        self -> calls = self.calls("it", "service", String.class, answer, (q, _) -> handled.add(q));
  }

  private void holdLargeAnswers(String id, int count) {
    call(id, count);
    rig.log.syncs = false;
    rig.calls.forEach(call -> call.answer(200, LARGE));
    rig.calls.clear();
    rig.settle();
  }

  private void call(String id, int count) {
    rig.turn(id, _ -> IntStream.range(0, count).forEach(i -> calls.post("/", id + i)));
  }
}
