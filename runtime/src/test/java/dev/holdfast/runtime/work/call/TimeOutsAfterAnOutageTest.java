package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time-outs that an outage leaves behind take neither new calls' slots nor a read each. */
class TimeOutsAfterAnOutageTest {
  private static final int SLOTS = 3200;
  private static final int WAVE = 2000;

  /** A7 allows an object so many open calls in an outage, unless its backlog is raised. */
  private static final int USUALLY_OPEN = 16_000;

  private final List<Integer> fired = new ArrayList<>();
  private final Map<Integer, Call> handles = new HashMap<>();
  private Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(SLOTS));
  private Timers expiry;
  private Calls<Integer> charges;

  @Test
  void expiriesCallsLeaveTheSlotsToNewCalls() {
    expireWithBacklog(false);

    assertThat(count("new")).isEqualTo(WAVE);
    answerAll();
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void butNotIfTheyHaveTimeOutsOfTheirOwn() {
    expireWithBacklog(true);

    assertThat(count("refund")).isGreaterThanOrEqualTo(count("new"));
  }

  @Test
  void withNoBacklogTheyAllGoAtOnce() {
    declareExpiry(false);
    expire(WAVE);

    assertThat(count("refund")).isEqualTo(WAVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {USUALLY_OPEN, 30_000})
  void answersShareTheirReadsAndFreeEveryTimerThatTheyLeave(int count) {
    List<Integer> holds =
        inheritBlocked(count, hold -> expiry.cancel(hold % 97 == 0 ? "another" : "" + hold));
    rig.store.scannedFrom.clear();
    rig.store.gets = 0;

    answerAll();

    assertThat(fired)
        .containsExactlyInAnyOrderElementsOf(holds.stream().filter(it -> it % 97 == 0).toList());
    assertThat(rig.store.scannedFrom.size() + rig.store.gets).isLessThan(holds.size() / 3);
  }

  @Test
  void aTimerWhoseCancellationWasUndoneIsStillFreed() {
    var thrown = new HashSet<Integer>();
    List<Integer> holds =
        inheritBlocked(
            600,
            hold -> {
              if (thrown.size() < 30 && thrown.add(hold)) {
                expiry.cancel("" + hold);
                throw new IllegalStateException("only once");
              }
            });
    // The others stay blocked until those that threw have been answered again.
    var first = List.copyOf(rig.calls.subList(0, 30));
    var others = List.copyOf(rig.calls.subList(30, rig.calls.size()));
    rig.calls.clear();
    first.forEach(call -> call.answer(200, "ok"));
    rig.passMillis(200);
    answerAll();
    assertThat(fired).containsExactlyInAnyOrderElementsOf(thrown);

    rig.calls.addAll(others);
    answerAll();
    assertThat(fired).containsExactlyInAnyOrderElementsOf(holds);
  }

  @Test
  void aTimerThatIsBlockedAfterItsNeighboursWereReadIsFreedToo() {
    List<Integer> holds = inheritBlocked(600, hold -> expiry.cancel("" + hold));
    for (int i = 0; i < 30; i++) {
      rig.calls.removeFirst().answer(200, "ok");
    }
    rig.passMillis(20);
    rig.turn("x", _ -> expiry.set("7", Duration.ZERO, List.of(handles.get(holds.get(40)))));
    rig.passMillis(20);
    assertThat(fired).isEmpty();

    rig.calls.forEach(call -> call.answer(200, "ok"));
    rig.passMillis(20);

    assertThat(fired).containsExactly(7);
  }

  /** Returns holds whose timers wait for charges that a new owner has sent again. */
  private List<Integer> inheritBlocked(int count, IntConsumer onAnswer) {
    var service = count > USUALLY_OPEN ? Rig.SERVICE.withBacklog(Integer.MAX_VALUE) : Rig.SERVICE;
    rig =
        new Rig(
            Limits.DEFAULTS.withMemory(128 << 20, 4 << 20, 128 << 20, 0),
            service.withConcurrency(1024));
    rig.declarations =
        self -> {
          expiry = self.timers("expiry", name -> fired.add(Integer.valueOf(name)));
          charges =
              self.calls(
                  "charges",
                  "service",
                  Integer.class,
                  String.class,
                  (hold, _) -> onAnswer.accept(hold));
        };
    // Only a service that has been seen to be silent is given so many calls at once.
    rig.turn("y", _ -> handles.put(0, charges.start("/", 0)));
    rig.passMillis(1300);
    rig.turn("y", y -> y.self.cancel(handles.get(0)));
    List<Integer> holds = IntStream.range(count, 2 * count).boxed().toList();
    for (int i = 0; i < count; i += 100) {
      List<Integer> some = holds.subList(i, i + 100);
      rig.turn("x", _ -> some.forEach(this::chargeWithTimeOut));
    }
    assertThat(handles.keySet().containsAll(holds)).as("all were granted").isTrue();
    rig.calls.clear();
    rig.takeOver(rig.b);
    rig.passMillis(1500);
    assertThat(fired).isEmpty();
    return holds;
  }

  private void chargeWithTimeOut(int hold) {
    handles.put(hold, charges.start("/", hold));
    expiry.set("" + hold, Duration.ofSeconds(1), List.of(handles.get(hold)));
  }

  /** Ends with every slot just given out afresh, to a backlog, expiries' calls and new calls. */
  private void expireWithBacklog(boolean setsTimeOuts) {
    declareExpiry(setsTimeOuts);
    post(50_000, "old");
    // The calls that wait in memory join the backlog.
    rig.passMillis(2500);
    expire(2 * WAVE);
    post(WAVE, "new");
    answerThoseUnderWay();
  }

  private void declareExpiry(boolean setsTimeOuts) {
    rig.declarations =
        self -> {
          Calls<String> refunds =
              self.calls("refunds", "service", String.class, String.class, (_, _) -> {});
          Timers timeOuts = self.timers("timeOuts", _ -> {});
          expiry =
              self.timers(
                  "expiry",
                  name -> {
                    refunds.post("/", "refund");
                    if (setsTimeOuts) {
                      timeOuts.set(name, Duration.ofMinutes(1));
                    }
                  });
        };
  }

  private void post(int calls, String request) {
    for (int i = 0; i < calls; i += 100) {
      rig.turn("x", x -> IntStream.range(0, 100).forEach(_ -> x.calls.post("/", request)));
    }
  }

  private void expire(int timers) {
    rig.turn("x", _ -> IntStream.range(0, timers).forEach(i -> expiry.set("" + i, Duration.ZERO)));
    rig.passMillis(50);
  }

  private long count(String request) {
    return rig.calls.stream().filter(call -> call.request().equals(request)).count();
  }

  private void answerAll() {
    while (!rig.calls.isEmpty()) {
      answerThoseUnderWay();
    }
  }

  private void answerThoseUnderWay() {
    var underWay = new ArrayList<>(rig.calls);
    rig.calls.clear();
    Collections.shuffle(underWay, new Random(1));
    underWay.forEach(call -> call.answer(200, "ok"));
    rig.passMillis(20);
  }
}
