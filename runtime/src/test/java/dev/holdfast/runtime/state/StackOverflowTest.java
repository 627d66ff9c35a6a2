package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A handler's stack may overflow at any call that the runtime makes for it, and the handler may
 * catch that. Where it strikes depends on what has been compiled, so each test has many rounds.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StackOverflowTest {
  private static final int ROUNDS = 10;
  private static final int ITEMS = 60;
  private static final int STACK_BYTES = 256 << 10;
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Rig rig = new Rig();
  private long attempts;

  /** A class whose initializer overflowed could not be used by any later test. */
  @BeforeEach
  void loadClasses() {
    rig.service = call -> call.answer(200, "ok");
    for (int i = 0; i < 2; i++) {
      rig.turn(
          "warm",
          it -> {
            LongStream.range(0, ITEMS).forEach(n -> it.items.put(n, it.items.get(n).orElse("")));
            it.timers.set("timer", SECOND);
            it.timers.set("timer", SECOND);
            it.calls.post("/", "call");
            it.notes.send("warm", "note");
            it.lengths.send("warm", "question");
            it.count.next();
          });
      rig.passMillis(1100);
    }
  }

  @Test
  void noTimerIsHalfSet() {
    inEachRound((it, n) -> it.timers.set(Long.toString(n % 50), SECOND));

    assertThat(rig.store.countWork()).as("set, and never fired").isZero();
  }

  @Test
  void noCallIsSavedAndLeftUnsent() {
    inEachRound((it, _) -> it.calls.post("/", "call"));

    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void noMessageIsSavedAndLeftUnsent() {
    inEachRound((it, _) -> it.notes.send("receiver", "note"));

    assertThat(rig.store.countMessages()).isZero();
  }

  @Test
  void aCounterReadsTheSameAtTheNextOwner() {
    inEachRound((it, _) -> it.count.next());
    String before = counts();
    rig.takeOver(rig.b);

    assertThat(counts()).isEqualTo(before);
  }

  @Test
  void aReadThatOverflowsHidesNoWriteThatTheStoreLacks() {
    rig.log.applies = false;
    for (int round = 0; round < ROUNDS; round++) {
      String id = "o" + round;
      rig.turn(id, it -> LongStream.range(0, ITEMS).forEach(n -> it.items.put(n, "kept")));
      overflowInTurn(id, (it, n) -> it.items.get(-n));

      assertThat(rig.a.send(rig.get(id, StackOverflowTest::countItems)).body).isEqualTo("" + ITEMS);
    }
  }

  /** Each turn has a thread of its own, so a lock that one left held would stop the next. */
  @Test
  void anOverflowWhileJsonIsReadLeavesOtherThreadsAbleToReadIt() {
    byte[] json = Json.write("text");
    inEachRound((_, _) -> Json.read(json, String.class));

    assertThat(rig.turn("x", _ -> Json.read(json, String.class)).status).isEqualTo(200);
  }

  @Test
  void aHandlerMayCatchAnOverflowOfItsOwnOrARefusalAndCarryOn() {
    Rig.Answer answer =
        rig.turn(
            "x",
            it -> {
              atEveryDepth(_ -> {});
              assertThatIllegalArgumentException().isThrownBy(() -> it.calls.post("path", "call"));
              assertThatIllegalArgumentException().isThrownBy(() -> it.notes.send("", "note"));
              LongStream.range(0, 1000).forEach(n -> it.timers.set("t" + n, SECOND));
            });
    rig.passMillis(2000);

    assertThat(answer.status).isEqualTo(200);
    assertThat(rig.diary("x")).hasSize(1000);
  }

  private void inEachRound(BiConsumer<Thing, Long> change) {
    for (int round = 0; round < ROUNDS; round++) {
      overflowInTurn("o" + round, change);
    }
    rig.passMillis(5000);
  }

  /** Some actions go deeper than the others, because they make a table grow. */
  private void overflowInTurn(String id, BiConsumer<Thing, Long> action) {
    Consumer<Thing> script =
        it -> LongStream.range(0, 20).forEach(_ -> atEveryDepth(n -> action.accept(it, n)));
    Executor onSmallStack = task -> Thread.ofPlatform().daemon().stackSize(STACK_BYTES).start(task);
    CompletableFuture.runAsync(() -> rig.turn(id, script), onSmallStack).join();
  }

  /** Fills the stack, and then tries the action with one more frame free, until it returns. */
  @SuppressWarnings("InfiniteRecursion") // It is meant to overflow the stack.
  private void atEveryDepth(LongConsumer action) {
    try {
      atEveryDepth(action);
    } catch (StackOverflowError _) {
      action.accept(++attempts);
    }
  }

  private String counts() {
    return LongStream.range(0, ROUNDS)
        .mapToObj(n -> rig.owner().send(rig.get("o" + n, it -> it.count.get())).body)
        .toList()
        .toString();
  }

  private static long countItems(Thing thing) {
    return LongStream.range(0, ITEMS).filter(n -> thing.items.get(n).isPresent()).count();
  }
}
