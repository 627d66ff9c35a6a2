package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DispatchersTest {
  private final Rig rig = new Rig();

  @Test
  void aLoneCallLeavesWithTheBurstThatReleasedIt() {
    rig.passMillis(10);
    rig.leap(Duration.ofNanos(300_000));

    call();

    assertThat(rig.unflushedCalls).isZero();
  }

  @Test
  void aBlockedCallersAnswersTakeBoundedMemoryAndLeaveRoomForOthers() {
    var slow = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withConcurrency(2));
    slow.turn("x", x -> IntStream.range(0, 200).forEach(_ -> x.calls.post("/", "call")));
    slow.a.submit(slow.get("x", _ -> ""));
    Runnable blocked = slow.stallWorker();
    var answered = new ArrayList<Rig.Call>();
    slow.service =
        call -> {
          answered.add(call);
          call.answer(200, "ok");
        };
    slow.calls.forEach(slow.service);

    slow.passMillis(120_000);
    assertThat(answered).hasSizeLessThan(64);
    slow.turn("y", y -> IntStream.range(0, 100).forEach(_ -> y.calls.post("/", "other")));
    slow.passMillis(1000);
    assertThat(slow.diary("y")).hasSize(100);

    blocked.run();
    slow.passMillis(20_000);
    assertThat(slow.diary("x")).hasSize(200);
  }

  @Test
  void aLongQueueOfCallsThatAreAllWantedKeepsItsOrder() {
    var slow = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(1));
    List<String> posted = IntStream.range(0, 5000).mapToObj(Integer::toString).toList();
    var sent = new ArrayList<String>();
    slow.service =
        call -> {
          sent.add(call.request());
          call.answer(200, "ok");
        };
    slow.turn("x", x -> posted.forEach(it -> x.calls.post("/", it)));
    slow.passMillis(60_000);

    assertThat(sent).isEqualTo(posted);
  }

  private void call() {
    int before = rig.calls.size();
    rig.turn("x", thing -> thing.calls.post("/", "charge"));
    assertThat(rig.calls).hasSize(before + 1);
  }
}
