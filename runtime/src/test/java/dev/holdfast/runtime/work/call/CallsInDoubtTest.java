package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Call;
import dev.holdfast.api.Cell;
import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Failure;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A2: a timer does not fire while a call that it guards is in doubt, and delays nothing else. */
class CallsInDoubtTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** Longer than any call backs off. */
  private static final int RECOVERY_MILLIS = 5000;

  private Rig rig = new Rig();

  enum Cause {
    TAKEOVER,
    STALL,
    CLOCK_JUMP,
    BROKEN_ATTEMPT,
    UNREADABLE_ANSWER,
    NO_ROOM_FOR_THE_ANSWER,
    UNFINISHED_ANSWER,
    BROKEN_WHILE_A_TURN_IS_STUCK,
    HANDLER_THREW
  }

  @ParameterizedTest
  @EnumSource
  void timersWaitThroughAnOutageForACallInDoubt(Cause cause) {
    hold("charge", "named");
    rig.turn("x", thing -> thing.timers.set("plain", SECOND));
    rig.turn("x", thing -> thing.timers.set("tick", SECOND.multipliedBy(2), List.of()));

    putInDoubt(cause);
    rig.passMillis(60_000);
    assertThat(rig.diary("x")).containsExactly("tick");

    if (cause == Cause.UNFINISHED_ANSWER) {
      endFirstAttempt(Failure.BROKEN);
    }
    recover();
    assertThat(rig.diary("x")).containsExactly("tick", "charge=approved", "named", "plain");
  }

  @ParameterizedTest
  @ValueSource(strings = {"refused", "UNSENT", "SILENT", "hanging"})
  void aCallThatGotNoAnswerMakesNoTimerLate(String outcome) {
    rig.service =
        switch (outcome) {
          case "refused" -> call -> call.answer(503, "down");
          case "hanging" -> _ -> {};
          default -> call -> call.done().accept(new Failed(Failure.valueOf(outcome), "failed"));
        };
    hold("charge", "named");
    rig.turn("x", thing -> thing.timers.set("plain", SECOND));

    rig.passMillis(1020);

    assertThat(rig.diary("x")).containsExactly("named", "plain");
  }

  @Test
  void anAnswerThatIsJustArrivingLetsNoRequestPassItsLateTimer() {
    var lines = new ArrayList<String>();
    rig.onLine = lines::add;
    hold("charge", "named");
    rig.unreadSinceNanos = OptionalLong.of(rig.nanos());
    rig.passMillis(2500);
    Rig.Answer read = rig.a.send(rig.get("x", thing -> lines.size()));
    rig.calls.getFirst().attempt().room().setAnswering(true);

    rig.unreadSinceNanos = OptionalLong.empty();
    rig.passMillis(30);
    rig.calls.getFirst().answer(200, "approved");
    rig.passMillis(30);

    assertThat(lines).containsExactly("charge=approved", "named");
    assertThat(read.body).isEqualTo("2");
  }

  @Test
  void anUnfinishedResponseIsNotDoubtedForATimerThatDoesNotGuardIt() {
    hold("silent", "first");
    rig.passMillis(900);
    hold("slow", "second");
    Rig.Call slow = rig.calls.getLast();
    slow.attempt().room().setAnswering(true);
    rig.passMillis(150);
    assertThat(rig.diary("x")).containsExactly("first");

    rig.passMillis(500);
    slow.answer(503, "it was a refusal");
    rig.passMillis(400);

    assertThat(rig.diary("x")).containsExactly("first", "second");
  }

  @Test
  void anUnfinishedResponseIsCutOffOnlyOnceAndAsItsTimerBeginsToWait() {
    var cutOff = new ArrayList<Rig.Call>();
    rig.service =
        call -> {
          rig.calls.add(call);
          call.attempt().room().onSent(() -> cutOff.add(call));
          call.attempt().room().setAnswering(true);
        };
    hold("charge", "expiry");
    rig.passMillis(1780);
    assertThat(cutOff).isEmpty();

    rig.passMillis(120);
    assertThat(cutOff).hasSize(1);

    endFirstAttempt(Failure.BROKEN);
    rig.passMillis(9000);
    assertThat(cutOff).as("its repeat has the whole time-out").hasSize(1);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(100);
    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 750})
  void aConnectionThatDrainsWithinTheSecondCausesNoDoubt(int transitMillis) {
    rig.transit = Duration.ofMillis(transitMillis);
    hold("charge", "expiry");
    rig.calls.getFirst().attempt().room().setAnswering(true);
    rig.passMillis(1780);
    assertThat(rig.diary("x")).isEmpty();

    rig.calls.getFirst().attempt().room().setAnswering(false);
    rig.passMillis(30);

    assertThat(rig.diary("x")).containsExactly("expiry");
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 750})
  void everyTimeOutOfASilentCallIsUnderASecondLateAmongUnfinishedResponses(int transitMillis) {
    rig.transit = Duration.ofMillis(transitMillis);
    rig.service = call -> call.attempt().room().setAnswering(call.request().equals("slow"));
    var lateMillis = new ArrayList<Long>();
    rig.onLine = setAt -> lateMillis.add(rig.wallMillis() - Long.parseLong(setAt) - 1000);

    for (int i = 0; i < 400; i++) {
      hold(i % 2 == 0 ? "silent" : "slow", Long.toString(rig.wallMillis()));
      rig.passMillis(10);
    }
    rig.passMillis(2000);

    assertThat(lateMillis).hasSize(200).allMatch(late -> late >= transitMillis && late <= 950);
  }

  @ParameterizedTest
  @CsvSource({"299, 1, false", "100, 2, false", "-200, 2, false", "300, 1, true", "100, 3, false"})
  void onlyAStepOfTheClockOf300MillisCausesDoubt(int millis, int steps, boolean doubted) {
    hold("charge", "expiry");
    for (int i = 0; i < steps; i++) {
      rig.wallOffsetMillis += millis;
      rig.passMillis(10);
    }

    rig.passMillis(2000);

    assertThat(rig.diary("x").isEmpty()).isEqualTo(doubted);
  }

  @Test
  void anAnswerThatMayHaveBeenCutOffCausesDoubt() {
    hold("charge", "expiry");
    rig.calls.getFirst().done().accept(new CallTransport.Unproven(200));

    rig.passMillis(3000);

    assertThat(rig.diary("x")).isEmpty();
  }

  @Test
  void aStallBetweenAttemptsCausesNoDoubt() {
    refuseAll();
    hold("charge", "expiry");
    rig.service = _ -> {};

    rig.standStill(Duration.ofSeconds(3));
    rig.settle();
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("expiry");
  }

  @Test
  void aTimerThatNamesItsCallIsOnTimeBesideAnotherCallInDoubt() {
    hold("charge", "waits");
    putInDoubt(Cause.TAKEOVER);
    hold("refused", "fires");

    rig.passMillis(1020);

    assertThat(rig.diary("x")).containsExactly("fires");
  }

  @Test
  void aPlainTimerGuardsACallMadeAfterItWasSetAndNoneMadeAfterItsTime() {
    rig.turn("x", thing -> thing.timers.set("expiry", SECOND));
    rig.passMillis(500);
    rig.turn("x", thing -> thing.calls.post("/", "charge"));
    putInDoubt(Cause.BROKEN_ATTEMPT);
    rig.passMillis(1000);
    rig.turn("x", thing -> thing.calls.post("/", "later"));
    rig.takeOver(rig.b);

    approveOnly("charge");

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aPlainTimerGuardsAnEarlierCallThoughTheNewOwnersClockIsBehind() {
    rig.turn("x", thing -> thing.calls.post("/", "charge"));
    rig.wallOffsetMillis -= 60_000;
    putInDoubt(Cause.TAKEOVER);
    rig.turn("x", thing -> thing.timers.set("expiry", SECOND));
    rig.passMillis(3000);

    recover();

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerWaitsForEachOfTheCallsThatItNames() {
    rig.turn(
        "x",
        thing ->
            thing.timers.set(
                "expiry",
                SECOND,
                List.of(thing.calls.start("/", "first"), thing.calls.start("/", "second"))));
    putInDoubt(Cause.TAKEOVER);
    rig.passMillis(2000);

    approveOnly("first");
    rig.takeOver(rig.a);
    recover();

    assertThat(rig.diary("x")).containsExactly("first=approved", "second=approved", "expiry");
  }

  @Test
  void aCallThatWasStoredCanBeNamedUnderALaterOwner() {
    var kept = new AtomicReference<Cell<Call>>();
    rig.declarations = self -> kept.set(self.cell("kept", Call.class));
    rig.turn("x", thing -> kept.get().set(thing.calls.start("/", "charge")));
    putInDoubt(Cause.TAKEOVER);
    rig.turn(
        "x", thing -> thing.timers.set("expiry", SECOND, List.of(kept.get().get().orElseThrow())));
    rig.passMillis(3000);

    recover();

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerCannotNameAnotherObjectsCall() {
    var started = new ArrayList<Call>();
    rig.turn("other", thing -> started.add(thing.calls.start("/", "charge")));

    Rig.Answer answer = rig.turn("x", thing -> thing.timers.set("expiry", SECOND, started));

    assertThat(answer.status).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void aPlainSetKeepsTheNamedCallsOfTheTimerThatItReplaces(int afterMillis) {
    hold("charge", "expiry");
    rig.turn("x", thing -> thing.calls.post("/", "unguarded"));
    putInDoubt(Cause.TAKEOVER);
    rig.passMillis(afterMillis);
    rig.turn("x", thing -> thing.timers.set("expiry", SECOND));
    rig.passMillis(3000);

    approveOnly("charge");

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @CsvSource({"1200, 0", "20000, 1"})
  void aTimerWhoseHandlerThrewStillGuardsJustItsCall(int throwsUntilMillis, int parked) {
    refuseAll();
    hold("charge", "expiry");
    rig.turn("x", thing -> thing.calls.post("/", "unguarded"));
    rig.poison.add("expiry");
    rig.passMillis(throwsUntilMillis);
    assertThat(rig.parked()).hasSize(parked);
    rig.poison.clear();
    rig.takeOver(rig.b);
    rig.retry("x");
    rig.passMillis(3000);

    approveOnly("charge");

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aWaitingTimerCanBeCancelled() {
    hold("charge", "named");
    rig.turn("x", thing -> thing.timers.set("plain", SECOND));
    putInDoubt(Cause.TAKEOVER);
    rig.passMillis(3000);

    rig.turn("x", thing -> List.of("named", "plain").forEach(thing.timers::cancel));
    recover();

    assertThat(rig.diary("x")).containsExactly("charge=approved");
  }

  @Test
  void aDeletionEndsWaitingTimersAndLeavesNoDoubtToNewOnes() {
    hold("charge", "old");
    putInDoubt(Cause.TAKEOVER);
    rig.passMillis(3000);

    rig.turn("x", thing -> thing.self.delete());
    rig.turn("x", thing -> thing.timers.set("new", SECOND));
    rig.passMillis(1020);
    assertThat(rig.diary("x")).containsExactly("new");

    recover();
    assertThat(rig.diary("x")).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParkedAnswerHoldsBackOnlyTheTimersThatGuardItsCall(boolean newOwner) {
    rig.poison.add("charge=approved");
    rig.service = call -> call.answer(200, "approved");
    hold("charge", "named");
    rig.turn("x", thing -> thing.timers.set("plain", SECOND));
    rig.turn("x", thing -> thing.timers.set("tick", SECOND, List.of()));
    rig.passMillis(900);
    assertThat(rig.parked()).hasSize(1);
    if (newOwner) {
      rig.takeOver(rig.b);
    }
    rig.passMillis(30_000);

    rig.poison.clear();
    rig.retry("x");
    rig.passMillis(100);

    assertThat(rig.diary("x")).containsExactly("tick", "charge=approved", "named", "plain");
  }

  @Test
  void aCallStaysInDoubtWhenItsParkedAnswerIsAskedForAgain() {
    rig.service = call -> call.done().accept(new CallTransport.Oversized(200));
    hold("charge", "named");
    rig.turn("x", thing -> thing.timers.set("plain", SECOND));
    rig.passMillis(30_000);
    assertThat(rig.parked()).hasSize(1);
    refuseAll();
    rig.retry("x");
    rig.passMillis(3000);

    recover();

    assertThat(rig.diary("x")).containsExactly("charge=approved", "named", "plain");
  }

  @Test
  void aDoubtSurvivesItsCallsLeavingMemory() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    rig.turn(
        "x",
        thing ->
            thing.timers.set(
                "expiry", Duration.ofMinutes(1), List.of(thing.calls.start("/", "charge"))));
    putInDoubt(Cause.BROKEN_ATTEMPT);
    rig.turn("other", it -> IntStream.range(0, 300).forEach(_ -> it.calls.post("/", "refused")));
    rig.passMillis(120_000);

    recover();
    rig.passMillis(120_000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void retiringADestinationFreesTheTimersThatWereWaitingForIt() {
    hold("charge", "named");
    rig.turn("x", thing -> thing.timers.set("plain", SECOND));
    putInDoubt(Cause.BROKEN_ATTEMPT);
    rig.passMillis(3000);
    assertThat(rig.diary("x")).isEmpty();

    rig.restartWithoutDestination(app -> app.retired("service"));
    rig.passMillis(100);

    assertThat(rig.diary("x")).containsExactly("named", "plain");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHundredThousandWaitingTimersCauseNoWorkAndAllFireInTheEnd(boolean named) {
    var started = new ArrayList<Call>();
    rig.turn("x", thing -> started.add(thing.calls.start("/", "charge")));
    for (int batch = 0; batch < 100; batch++) {
      int first = batch * 1000;
      rig.turn(
          "x",
          thing ->
              IntStream.range(first, first + 1000)
                  .forEach(i -> {
                    if (named) {
                      thing.timers.set("t" + i, SECOND, started);
                    } else {
                      thing.timers.set("t" + i, SECOND);
                    }
                  }));
    }
    var lines = new ArrayList<String>();
    rig.onLine = lines::add;
    putInDoubt(Cause.TAKEOVER);
    rig.service = rig.calls::add;
    rig.passMillis(3000);

    var tasks = new AtomicInteger();
    rig.stallsWorker = _ -> tasks.incrementAndGet() < 0;
    rig.passMillis(60_000);
    assertThat(tasks).as("tasks for workers in a minute").hasValueLessThan(10);
    assertThat(rig.turn("x", it -> it.timers.set("tick", SECOND, List.of())).status).isEqualTo(200);
    rig.passMillis(1020);
    assertThat(lines).containsExactly("tick");

    rig.calls.getLast().answer(200, "approved");
    recover();
    assertThat(lines).startsWith("tick", "charge=approved").hasSize(100_002);
    assertThat(new HashSet<>(lines)).hasSameSizeAs(lines);
  }

  @Test
  void plainTimersWaitForTheirCallsThoughFortyThousandObjectsHaveOneInDoubt() {
    rig.service = _ -> {};
    for (int i = 0; i < 40_000; i++) {
      String id = "x" + i;
      rig.turn(
          id,
          thing -> {
            thing.calls.post("/", id);
            thing.timers.set(id, SECOND);
          });
    }
    var answered = new HashSet<String>();
    var firedAfterAnswer = new ArrayList<Boolean>();
    rig.onLine =
        line -> {
          if (line.endsWith("=approved")) {
            answered.add(line);
          } else {
            firedAfterAnswer.add(answered.contains(line + "=approved"));
          }
        };
    putInDoubt(Cause.TAKEOVER);
    rig.passMillis(3000);

    recover();

    assertThat(firedAfterAnswer).hasSize(40_000).doesNotContain(false);
  }

  private void hold(String charge, String timer) {
    rig.turn(
        "x", thing -> thing.timers.set(timer, SECOND, List.of(thing.calls.start("/", charge))));
  }

  /** It befalls the first attempt, and the service refuses every later one. */
  private void putInDoubt(Cause cause) {
    refuseAll();
    switch (cause) {
      case TAKEOVER -> rig.takeOver(rig.b);
      case STALL -> {
        rig.standStill(Duration.ofMillis(400));
        endFirstAttempt(Failure.SILENT);
      }
      case CLOCK_JUMP -> {
        rig.wallOffsetMillis += 5000;
        rig.passMillis(10);
        endFirstAttempt(Failure.SILENT);
      }
      case BROKEN_ATTEMPT -> endFirstAttempt(Failure.BROKEN);
      case UNREADABLE_ANSWER ->
          rig.calls.getFirst().done().accept(new CallTransport.Answered(200, new byte[] {'"'}));
      case NO_ROOM_FOR_THE_ANSWER -> {
        assertThat(rig.calls.getFirst().attempt().room().tryHold(100 << 20)).isFalse();
        endFirstAttempt(Failure.BROKEN);
      }
      case UNFINISHED_ANSWER -> rig.calls.getFirst().attempt().room().setAnswering(true);
      case BROKEN_WHILE_A_TURN_IS_STUCK -> {
        rig.turn(
            "x",
            _ -> {
              rig.calls.getFirst().done().accept(new Failed(Failure.BROKEN, "reset"));
              rig.engine().objects().quarantine().suspend(new ObjectAddress("thing", "x"));
              rig.passMillis(1500);
            });
        rig.retry("x");
      }
      case HANDLER_THREW -> {
        rig.poison.add("charge=approved");
        rig.calls.getFirst().answer(200, "approved");
      }
    }
    rig.settle();
    rig.poison.clear();
  }

  private void endFirstAttempt(Failure failure) {
    rig.calls.getFirst().done().accept(new Failed(failure, "failed"));
  }

  private void refuseAll() {
    rig.service = call -> call.answer(503, "down");
  }

  private void approveOnly(String request) {
    rig.service = call -> call.answer(call.request().equals(request) ? 200 : 503, "approved");
    rig.passMillis(RECOVERY_MILLIS);
  }

  private void recover() {
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(RECOVERY_MILLIS);
  }
}
