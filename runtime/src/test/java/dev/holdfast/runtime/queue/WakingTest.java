package dev.holdfast.runtime.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more objects have work than a shard's wake queues or its send budget can hold. */
@ParameterizedClass
@ValueSource(longs = {1, 256 << 20})
class WakingTest {
  private static final int OBJECTS = 300;

  private final List<String> lines = new ArrayList<>();
  private final Rig rig;

  /** With a cache of one byte, every idle object is evicted. */
  WakingTest(long cacheBytes) {
    rig = new Rig(Rig.limits(16 << 10, cacheBytes), Rig.SERVICE);
    rig.onLine = lines::add;
  }

  @Test
  void aNewOwnerFiresEachObjectsTimerOnTime() {
    for (int i = 0; i < OBJECTS; i++) {
      Duration delay = Duration.ofMillis(950 + i * 7 % OBJECTS * 100);
      rig.turn("x" + i, it -> it.timers.set("alarm", delay));
    }
    rig.takeOver(rig.b);
    rig.passMillis(900);

    for (int fired = 0; fired <= OBJECTS; fired++) {
      assertThat(lines).hasSize(fired);
      rig.passMillis(100);
    }
    assertThat(rig.store.count(Layout.WAKE) + rig.store.count(Layout.WORK)).isZero();
  }

  @Test
  void objectsThatWaitForRoomCauseNoWorkAndAllTheirCallsAreSentInTheEnd() {
    callFromEach();
    rig.passMillis(1000);
    assertThat(rig.calls).hasSizeBetween(10, 50);

    var tasks = new AtomicInteger();
    rig.stallsWorker = _ -> tasks.incrementAndGet() < 0;
    rig.passMillis(5000);
    assertThat(tasks).hasValueLessThan(10);

    rig.service = call -> call.answer(200, "ok");
    rig.calls.forEach(rig.service);
    rig.passMillis(1000);
    assertThat(lines).hasSize(OBJECTS).doesNotHaveDuplicates();
    assertThat(rig.store.count(Layout.WAKE) + rig.store.count(Layout.WORK)).isZero();
  }

  @Test
  void callsAreCountedOnceThoughSomeEndDuringTheNewOwnersFirstPass() {
    callFromEach();
    var pass = new ArrayList<Runnable>();
    rig.stallsWorker = task -> rig.b.shards.serving(0) != null && pass.isEmpty() && pass.add(task);
    rig.calls.clear();
    rig.takeOver(rig.b);

    IntStream.range(0, 10).forEach(i -> rig.diary("x" + i));
    rig.passMillis(10);
    rig.calls.subList(0, 5).forEach(call -> call.answer(200, "ok"));
    rig.turn("x9", it -> it.calls.post("/", "new"));
    pass.getFirst().run();
    rig.passMillis(100);

    assertThat(rig.b.shards.stats().pendingCalls()).isEqualTo(OBJECTS - 5 + 1);
    assertThat(rig.b.shards.callsInDoubt()).isEqualTo(OBJECTS - 5);
  }

  @Test
  void aRetryDoesNotWaitForAClockThatHasBeenSetBack() {
    rig.service = call -> call.answer(503, "down");
    rig.turn("x", it -> it.calls.post("/", "charge"));
    rig.passMillis(20_000);

    rig.wallOffsetMillis -= 3_600_000;
    rig.passMillis(20_000);
    rig.service = call -> call.answer(200, "ok");
    rig.passMillis(4100);

    assertThat(lines).containsExactly("charge=ok");
  }

  @Test
  void aTurnThatThrowsLeavesNothingInTheQueuesForTheNextToTripOver() {
    rig.turn(
        "x",
        it -> {
          it.timers.set("undone", Duration.ofMillis(10), List.of(it.calls.start("/", "undone")));
          throw new IllegalStateException("a mistake");
        });
    rig.turn("x", it -> it.timers.set("alarm", Duration.ofSeconds(1)));

    rig.takeOver(rig.b);
    rig.passMillis(1010);

    assertThat(lines).containsExactly("alarm");
    assertThat(rig.calls).isEmpty();
  }

  private void callFromEach() {
    IntStream.range(0, OBJECTS).forEach(i -> rig.turn("x" + i, it -> it.calls.post("/", "c" + i)));
  }
}
