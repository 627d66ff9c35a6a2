package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Timers;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sale makes 500 holds a second, which last ten seconds. Its service can take 2,000 calls. */
class BacklogOrderTest {
  private static final int STEPS_PER_SECOND = 10;
  private static final int HOLDS_PER_STEP = 50;

  /** For outages that leave more calls open than A7 usually allows. Each has a usual twin. */
  private static final Destination SERVICE = Rig.SERVICE.withBacklog(Integer.MAX_VALUE);

  private Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(1000));
  private final ArrayDeque<List<Rig.Call>> underWay = new ArrayDeque<>();
  private final List<Integer> expired = new ArrayList<>();
  private Timers expiry;
  private Calls<Integer> charges;
  private boolean namesCalls = true;
  private boolean isBusy;
  private int holds;
  private int paid;

  @BeforeEach
  void declare() {
    rig.declarations =
        self -> {
          Calls<String> refunds =
              self.calls("refunds", "service", String.class, String.class, (_, _) -> {});
          expiry =
              self.timers(
                  "expiry",
                  name -> {
                    expired.add(Integer.valueOf(name));
                    refunds.post("/", name);
                  });
          charges =
              self.calls(
                  "charges",
                  "service",
                  Integer.class,
                  String.class,
                  (hold, _) -> {
                    paid++;
                    expiry.cancel("" + hold);
                  });
        };
  }

  @ParameterizedTest
  @CsvSource({"true, 50, false", "false, 50, false", "true, 32, true", "false, 32, true"})
  void callsThatCanStillBeatTheirTimeOutsGoBeforeThoseThatCannot(
      boolean timersNameTheirCalls, int seconds, boolean isUsual) {
    namesCalls = timersNameTheirCalls;
    givenAService(isUsual, 1000);
    sellThroughAnOutage(seconds);
    int firstWithSixSecondsLeft = holds - 4 * STEPS_PER_SECOND * HOLDS_PER_STEP;

    pass(11, HOLDS_PER_STEP);

    assertThat(expired.stream().filter(it -> it >= firstWithSixSecondsLeft).count()).isZero();
    pass(40, 0);
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void aBacklogThatCanAllBeSentInTimeLosesNoHold() {
    sellThroughAnOutage(5);

    pass(11, HOLDS_PER_STEP);

    assertThat(expired).isEmpty();
  }

  @Test
  void norDoesOneWhoseObjectIsSlowToTakeItsAnswers() {
    sellThroughAnOutage(5, 2 * HOLDS_PER_STEP);
    isBusy = true;

    pass(11, 2 * HOLDS_PER_STEP);

    assertThat(expired.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void norDoesAShortOutageOfABusySaleThatNeedsMostOfItsSlots(int seconds) {
    rig = new Rig(Limits.DEFAULTS, SERVICE.withConcurrency(8192));
    declare();
    isBusy = true;
    int holdsPerStep = 1000;
    sellThroughAnOutage(seconds, holdsPerStep);

    pass(12, holdsPerStep);

    assertThat(expired.stream().map(it -> it / holdsPerStep).distinct())
        .as("the steps whose holds expired")
        .isEmpty();
    assertThat(holds).as("granted").isEqualTo((seconds + 12) * STEPS_PER_SECOND * holdsPerStep);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void withTheUsualBacklogItRefusesWhatIsBeyondItsBoundAndLosesNoneOfTheRest(int seconds) {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(8192));
    declare();
    isBusy = true;
    rig.service = call -> call.answer(503, "down");
    pass(seconds, 1000);
    rig.service = call -> underWay.getLast().add(call);
    assertThat(holds).as("granted in the outage").isEqualTo(Math.min(seconds * 10_000, 17_000));

    for (int step = 0; step < 2 * STEPS_PER_SECOND; step++) {
      int open = holds - paid;
      int granted = holds;
      step(1000);
      if (open < 16_384) {
        assertThat(holds).as("step %d after it, %d open", step, open).isEqualTo(granted + 1000);
      }
    }
    assertThat(holds - paid).as("open two seconds after it").isLessThan(16_384);
    int before = holds;
    pass(10, 1000);

    assertThat(expired).isEmpty();
    assertThat(holds - before).as("granted from two seconds after it").isEqualTo(100_000);
  }

  @ParameterizedTest
  @CsvSource({"200, false", "115, true"})
  void afterALongOutageABusySaleSavesAllButItsOldestHolds(int holdsPerStep, boolean isUsual) {
    givenAService(isUsual, 8192);
    isBusy = true;
    sellThroughAnOutage(14, holdsPerStep);
    int firstWithFourSecondsLeft = holds - 6 * STEPS_PER_SECOND * holdsPerStep;

    pass(11, holdsPerStep);

    assertThat(expired.stream().filter(it -> it >= firstWithFourSecondsLeft).count()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"200, false", "115, true"})
  void andManyIfItsSlotsAreShort(int holdsPerStep, boolean isUsual) {
    givenAService(isUsual, 8 * holdsPerStep);
    sellThroughAnOutage(14, holdsPerStep);
    int open = holds - expired.size();
    expired.clear();

    pass(11, holdsPerStep);

    assertThat(open - expired.size()).as("saved").isGreaterThan(open / 5);
  }

  @ParameterizedTest
  @CsvSource({"600, false", "115, true"})
  void anObjectThatIsBehindItsTimeOutsGetsNoFloodOfOldAnswers(int holdsPerStep, boolean isUsual) {
    givenAService(isUsual, 8192);
    sellThroughAnOutage(14, holdsPerStep);

    int mostUnderWay = 0;
    var workers = new ArrayList<Runnable>();
    for (int step = 0; step < 3 * STEPS_PER_SECOND; step++) {
      underWay.add(new ArrayList<>());
      rig.delaysWork = workers::add;
      underWay.remove().forEach(call -> call.answer(200, "ok"));
      rig.passMillis(step % 2 == 0 ? 50 : 150);
      rig.delaysWork = _ -> false;
      if (step % 2 == 1) {
        workers.forEach(Runnable::run);
        workers.clear();
        rig.settle();
      }
      mostUnderWay = Math.max(mostUnderWay, underWay.stream().mapToInt(List::size).sum());
    }

    assertThat(mostUnderWay).isLessThan(3000);
    pass(150, 0);
    assertThat(rig.store.countWork()).isZero();
  }

  private void givenAService(boolean isUsual, int concurrency) {
    rig = new Rig(Limits.DEFAULTS, (isUsual ? Rig.SERVICE : SERVICE).withConcurrency(concurrency));
    declare();
  }

  private void sellThroughAnOutage(int seconds) {
    sellThroughAnOutage(seconds, HOLDS_PER_STEP);
  }

  private void sellThroughAnOutage(int seconds, int holdsPerStep) {
    rig.service = call -> call.answer(503, "down");
    pass(seconds, holdsPerStep);
    assertThat(holds).as("granted in it").isEqualTo(seconds * STEPS_PER_SECOND * holdsPerStep);
    rig.service = call -> underWay.getLast().add(call);
  }

  private void pass(int seconds, int holdsPerStep) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      step(holdsPerStep);
    }
  }

  private void step(int holdsPerStep) {
    long endMillis = rig.wallMillis() + 1000 / STEPS_PER_SECOND;
    underWay.add(new ArrayList<>());
    if (underWay.size() > STEPS_PER_SECOND / 2) {
      answer(underWay.remove());
    }
    rig.turn("x", _ -> IntStream.range(0, holdsPerStep).forEach(_ -> hold(holds++)));
    rig.passMillis(endMillis - rig.wallMillis());
  }

  /** A busy object's worker comes only when the first answers have waited for two ticks. */
  private void answer(List<Rig.Call> calls) {
    var workers = new ArrayList<Runnable>();
    rig.delaysWork = worker -> isBusy && workers.add(worker);
    for (int i = 0; i < calls.size(); i++) {
      calls.get(i).answer(200, "ok");
      if (isBusy && i < 2) {
        rig.settle();
        rig.passMillis(10);
      }
    }
    rig.settle();
    rig.delaysWork = _ -> false;
    workers.forEach(Runnable::run);
  }

  private void hold(int hold) {
    Call charge = charges.start("/", hold);
    if (namesCalls) {
      expiry.set("" + hold, Duration.ofSeconds(10), List.of(charge));
    } else {
      expiry.set("" + hold, Duration.ofSeconds(10));
    }
  }
}
