package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The answers that a node holds, from their first byte until their turns pass the gate. */
class LargeAnswersTest {
  private static final String LARGE = "x".repeat(900_000);

  /** The bounds of a node with a heap of 256 MB, which has 8 MiB for answers. */
  private final Rig rig =
      new Rig(Limits.DEFAULTS.withMemory(8 << 20, 24 << 20, 16 << 20, 16 << 20), Rig.SERVICE);

  private int handled;

  @Test
  void onlyAFewWaitAtOnceAndEachIsHandledOnceInTheEnd() {
    rig.onLine = _ -> handled++;
    holdLargeAnswers("x", 30);

    assertThat(handled).isBetween(1, 4);

    rig.log.syncs = true;
    rig.service = call -> call.answer(200, LARGE);
    rig.passMillis(30_000);
    assertThat(handled).isEqualTo(30);
    assertThat(rig.a.shards.stats().pendingCalls()).isZero();
  }

  @Test
  void theyLeaveRoomForOtherObjectsSmallAnswers() {
    for (int i = 0; i < 20; i++) {
      call("large" + i, 1);
    }
    call("y", 1);
    Rig.Call small = rig.calls.removeLast();
    rig.onLine = _ -> handled++;
    rig.log.syncs = false;
    answerAll();
    assertThat(handled).isBetween(1, 8);

    small.answer(200, "y".repeat(10_000));
    rig.settle();

    assertThat(rig.calls).isEmpty();
    rig.log.syncs = true;
    assertThat(rig.diary("y")).hasSize(1);
  }

  @Test
  void aCallIsNotSentAgainUntilItsAnswerCouldFit() {
    holdLargeAnswers("x", 30);

    rig.passMillis(5000);

    assertThat(rig.calls).isEmpty();
  }

  @Test
  void aFencedShardGivesItsRoomBack() {
    holdLargeAnswers("x", 4);
    rig.takeOver(rig.a);
    rig.passMillis(10);

    answerAll();

    assertThat(rig.a.shards.stats().pendingCalls()).isZero();
  }

  private void holdLargeAnswers(String id, int count) {
    call(id, count);
    rig.log.syncs = false;
    answerAll();
  }

  private void answerAll() {
    List<Rig.Call> open = List.copyOf(rig.calls);
    rig.calls.clear();
    open.forEach(call -> call.answer(200, LARGE));
    rig.settle();
  }

  private void call(String id, int count) {
    rig.turn(id, thing -> IntStream.range(0, count).forEach(i -> thing.calls.post("/", "" + i)));
  }
}
