package dev.holdfast.runtime.queue.parking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParkingTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withBacklog(20));

  @Test
  void aTimerThatAlwaysThrowsIsParkedThroughATakeoverAndRunsOnceWhenRetried() {
    parkTimer();
    int tries = rig.constructed;
    rig.takeOver(rig.b);
    rig.passMillis(70_000);

    assertThat(rig.constructed).isEqualTo(tries);
    assertThat(rig.parked())
        .containsExactly(
            new ParkedEvent(
                X, "timer alarm/bad", 1, "java.lang.IllegalStateException: cannot stand bad"));

    rig.retry("x");
    assertThat(rig.parked()).hasSize(1);

    rig.poison.clear();
    rig.retry("x");
    rig.retry("x");
    assertThat(rig.diary("x")).containsExactly("bad");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aParkedTimerCanBeCancelled() {
    parkTimer();

    rig.turn("x", thing -> thing.timers.cancel("bad"));

    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aParkedTimerThatWasSetAgainFiresOnlyAtItsNewTime() {
    parkTimer();
    rig.poison.clear();
    rig.takeOver(rig.b);

    rig.turn("x", thing -> thing.timers.set("bad", Duration.ofSeconds(1)));
    rig.retry("x");
    assertThat(rig.diary("x")).isEmpty();
    rig.passMillis(1100);

    assertThat(rig.diary("x")).containsExactly("bad");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void answersThatAlwaysThrowLeaveTheBacklogAndAreHandledLaterWithoutAnotherCall() {
    rig.service = call -> call.answer(200, "ok");
    rig.poison.add("bad=ok");
    rig.turn("x", x -> IntStream.range(0, 30).forEach(_ -> x.calls.post("/", "bad")));
    assertThat(rig.turn("y", y -> y.count.next()).status).isEqualTo(429);

    rig.passMillis(1000);
    assertThat(rig.turn("y", y -> y.count.next()).status).isEqualTo(200);
    assertThat(rig.a.shards.stats().pendingCalls()).isZero();

    rig.service = rig.calls::add;
    rig.takeOver(rig.b);
    assertThat(rig.parked().stream().mapToLong(ParkedEvent::waiting).sum()).isEqualTo(30);
    rig.poison.clear();
    rig.retry("x");
    rig.passMillis(1000);

    assertThat(rig.diary("x")).hasSize(30);
    assertThat(rig.calls).isEmpty();
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aServiceThatSendsGarbageIsAskedAgainUntilItRecovers() {
    rig.service = ParkingTest::answerWithGarbage;
    rig.turn("x", x -> x.calls.post("/", "charge"));
    rig.passMillis(120_000);
    assertThat(rig.parked()).isEmpty();

    rig.service = call -> call.answer(200, "ok");
    rig.passMillis(60_000);

    assertThat(rig.diary("x")).containsExactly("charge=ok");
  }

  @Test
  void garbageThatWasParkedUnreadIsAskedForAgainUnderTheSameKey() {
    rig.turn("x", x -> x.calls.post("/", "charge"));
    rig.engine().objects().quarantine().suspend(X);
    Rig.Call first = rig.calls.removeFirst();
    answerWithGarbage(first);
    rig.settle();
    assertThat(rig.parked()).hasSize(1);

    rig.retry("x");
    assertThat(rig.parked()).isEmpty();
    Rig.Call second = rig.calls.removeFirst();
    second.answer(200, "ok");
    rig.settle();

    assertThat(second.attempt().idempotencyKey()).isEqualTo(first.attempt().idempotencyKey());
    assertThat(rig.diary("x")).containsExactly("charge=ok");
  }

  private static void answerWithGarbage(Rig.Call call) {
    call.done().accept(new CallTransport.Answered(200, "<html>".getBytes(UTF_8)));
  }

  @Test
  void aDroppedMessageLetsThoseBehindItThrough() {
    rig.poison.add("bad");
    rig.turn("y", y -> y.notes.send("x", "bad"));
    rig.turn("y", y -> y.notes.send("x", "good"));
    rig.passMillis(3000);

    rig.engine().drop(X, rig.parked().getFirst().event(), () -> {});
    rig.settle();

    assertThat(rig.diary("x")).containsExactly("good");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aDropThatIsRepeatedDeletesOneMessage() {
    rig.engine().objects().quarantine().suspend(X);
    rig.turn("y", y -> List.of("1", "2", "3").forEach(it -> y.notes.send("x", it)));
    String first = rig.parked().getFirst().event();

    for (int i = 0; i < 2; i++) {
      rig.engine().drop(X, first, () -> {});
      rig.settle();
    }
    rig.retry("x");

    assertThat(rig.diary("x")).containsExactly("2", "3");
  }

  @Test
  void timersWhoseNamesDifferInHalfASurrogatePairAreParkedApart() {
    var fired = new ArrayList<String>();
    rig.onLine = fired::add;
    List<String> names = List.of("c\uD83D", "c\uD83E");
    rig.turn("x", x -> names.forEach(it -> x.timers.set(it, Duration.ofSeconds(1))));
    rig.engine().objects().quarantine().suspend(X);
    rig.passMillis(1100);

    rig.retry("x");

    assertThat(fired).isEqualTo(names);
  }

  /** On its way back, a name is sent as UTF-8 and loses its outer spaces. */
  @ParameterizedTest
  @ValueSource(strings = {"a ", "a\n", "a\uD83D", "a\\u0020"})
  void aDropByTheListedNameDeletesNoNamesake(String unwanted) {
    var fired = new ArrayList<String>();
    List<String> names = List.of("a", "a?", "a ", "a\n", "a\uD83D", "a\\u0020");
    rig.poison.add(unwanted);
    rig.turn("x", x -> x.timers.set(unwanted, Duration.ZERO));
    rig.passMillis(14_000);
    String typed = new String(rig.parked().getFirst().event().getBytes(UTF_8), UTF_8).strip();
    List<String> others = names.stream().filter(it -> !it.equals(unwanted)).toList();
    rig.turn("x", x -> others.forEach(it -> x.timers.set(it, Duration.ofSeconds(1))));
    rig.engine().objects().quarantine().suspend(X);
    rig.passMillis(1100);
    rig.onLine = fired::add;

    rig.engine().drop(X, typed, () -> {});
    rig.retry("x");

    assertThat(fired).containsExactlyInAnyOrderElementsOf(others);
  }

  @Test
  void aParkedTimerGoesWithItsObject() {
    parkTimer();

    rig.turn("x", thing -> thing.self.delete());

    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aMessageWhoseHandlerThrowsAfterItsSendersDeadlineIsParked() {
    int[] tries = {0};
    rig.poison.add("slow");
    rig.onLine = _ -> rig.passMillis(++tries[0] < 10 ? 11_000 : 0);

    rig.turn("y", y -> y.notes.send("x", "slow"));
    rig.passMillis(60_000);

    assertThat(rig.parked()).hasSize(1);
    assertThat(tries[0]).isEqualTo(4);
  }

  private void parkTimer() {
    rig.poison.add("bad");
    rig.turn("x", thing -> thing.timers.set("bad", Duration.ZERO));
    rig.passMillis(14_000);
    assertThat(rig.parked()).hasSize(1);
  }
}
