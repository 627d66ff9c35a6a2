package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A handler's stack may overflow at any call that the runtime makes for it. */
class StackOverflowTest {
  private static final int ROUNDS = 20;
  private static final int ITEMS = 60;

  private final Rig rig = new Rig();
  private long attempts;

  @Test
  void aTurnThatOverflowsInAWriteHidesNoWriteOfAnEarlierTurnOfItsBatch() {
    rig.turn("warm", thing -> LongStream.range(0, 100).forEach(thing.items::remove));
    for (int round = 0; round < ROUNDS; round++) {
      String id = "o" + round;
      submit(id, thing -> LongStream.range(0, ITEMS).forEach(n -> thing.items.put(n, "kept")));
      submit(
          id,
          thing -> {
            for (int i = 0; i < 10; i++) {
              atEveryDepth(attempt -> thing.items.remove(-attempt));
            }
            throw new IllegalStateException("undone");
          });
      Rig.Answer found = rig.a.send(rig.get(id, StackOverflowTest::countItems));

      assertThat(found.body).isEqualTo("" + ITEMS);
    }
  }

  @Test
  void aTimerThatWasOnlyHalfSetIsNotSaved() {
    rig.turn("warm", thing -> thing.timers.set("t", Duration.ofDays(1)));
    for (int round = 0; round < ROUNDS; round++) {
      String id = "o" + round;
      long first = attempts;
      rig.turn(id, x -> atEveryDepth(n -> x.timers.set(Long.toString(n), Duration.ofDays(1))));
      Rig.Answer cancelled =
          rig.turn(
              id,
              x -> LongStream.rangeClosed(first, attempts).forEach(n -> x.timers.cancel("" + n)));

      assertThat(cancelled.status).isEqualTo(200);
    }
    assertThat(rig.store.count(Layout.TIMERS)).isOne();
  }

  /** Fills the stack, and then tries the action with one more frame free, until it returns. */
  private void atEveryDepth(LongConsumer action) {
    try {
      atEveryDepth(action);
    } catch (StackOverflowError _) {
      action.accept(++attempts);
    }
  }

  private void submit(String id, Consumer<Thing> script) {
    rig.a.submit(
        rig.post(
            id,
            thing -> {
              script.accept(thing);
              return "done";
            }));
  }

  private static long countItems(Thing thing) {
    return LongStream.range(0, ITEMS).filter(n -> thing.items.get(n).isPresent()).count();
  }
}
