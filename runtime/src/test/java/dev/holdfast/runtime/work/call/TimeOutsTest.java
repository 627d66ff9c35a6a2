package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer that is a call's time-out must not pass an answer that the service gave in time. */
class TimeOutsTest {
  private Rig rig = new Rig();

  @Test
  void aNewOwnerAsksAgainBeforeItFiresAnOverdueTimer() {
    charge();
    takeOverAfterAnOutage();
    Rig.Answer read = rig.b.send(rig.get("x", thing -> thing.count.get()));
    rig.passMillis(600);
    assertThat(read.status).as("no request waits").isEqualTo(200);

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aRepeatThatFailsOnceStillGoesFirst() {
    charge();
    takeOverAfterAnOutage();
    rig.calls.removeFirst().answer(503, "busy");
    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(100);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aSilentServiceDelaysNoOtherObjectsTimer() {
    charge();
    rig.turn("y", thing -> thing.timers.set("alarm", Duration.ofSeconds(1)));
    takeOverAfterAnOutage();
    rig.passMillis(20);
    assertThat(rig.diary("y")).containsExactly("alarm");

    rig.passMillis(900);

    assertTheTimerWaitsForTheAnswer();
  }

  @Test
  void aTimerWaitsForACallBehindABacklogAtAServiceThatIsDown() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    backlog(2000);
    charge();
    rig.service = call -> call.answer(503, "down");
    takeOverAfterAnOutage();
    rig.passMillis(990);

    assertTheTimerWaitsForTheAnswer();
  }

  @Test
  void aTimerWaitsForACallThatIsStillOnDiskWhileTheQueueMoves() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withRatePerSecond(100));
    backlog(300);
    charge();
    rig.service = call -> call.answer(200, "approved");
    takeOverAfterAnOutage();
    rig.passMillis(4000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void andForOneInACrowdOfAttemptsThatTheServiceIsWorkingThrough() {
    backlog(2000);
    charge();
    takeOverAfterAnOutage();
    for (int answered = 1; !rig.calls.isEmpty(); answered++) {
      rig.calls.removeFirst().answer(200, "approved");
      rig.passMillis(answered % 10 == 0 ? 10 : 0);
    }
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anAnswerThatReachesAFencedOwnerIsPassedOn() {
    charge();
    Rig.Call first = rig.calls.removeFirst();
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.passMillis(100);

    first.answer(200, "approved");
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void soIsOneWhoseTurnWasNotSaved() {
    charge();
    rig.log.syncs = false;
    rig.calls.removeFirst().answer(200, "approved");
    rig.settle();
    rig.service = call -> call.answer(503, "down");

    rig.takeOver(rig.b);
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anOwnerThatHasStoodStillReadsItsAnswersBeforeItFiresTimers() {
    charge();
    rig.leap(Duration.ofSeconds(3));

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void inheritedCallsThatKeepFailingDoNotStarveANewOne() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(64));
    rig.service = call -> call.answer(call.request().equals("charge") ? 200 : 500, "approved");
    backlog(4000);
    rig.takeOver(rig.b);
    rig.passMillis(1000);

    charge();
    rig.passMillis(100);

    assertThat(rig.diary("x")).containsExactly("charge=approved");
  }

  @Test
  void norAnInheritedOneThatWouldBeAnswered() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(64));
    backlog(4000);
    charge();
    rig.service = call -> call.answer(call.request().equals("charge") ? 200 : 500, "approved");
    takeOverAfterAnOutage();
    rig.passMillis(1000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aSlowRepeatIsAwaited() {
    charge();
    rig.calls.clear();
    rig.takeOver(rig.b);
    rig.passMillis(1700);

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aRepeatThatHangsIsAwaitedHoweverLong() {
    charge();
    rig.takeOver(rig.b);
    rig.passMillis(1850);

    assertTheTimerWaitsForTheAnswer();
  }

  @Test
  void aLongStallJustAfterATakeoverUsesUpNoTimeout() {
    charge();
    takeOverAfterAnOutage();
    rig.passMillis(20);
    rig.leap(Duration.ofSeconds(15));

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void norDoesAnAttemptThatHasHungSinceTheTakeover() {
    rig.turn("x", thing -> thing.calls.post("/", "hangs"));
    rig.takeOver(rig.b);
    rig.passMillis(9950);
    charge();
    rig.leap(Duration.ofSeconds(3));
    rig.passMillis(200);

    rig.calls.removeLast().answer(200, "approved");
    rig.passMillis(700);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anAttemptThatTimesOutAsTheNodeWakesIsRepeatedBeforeTimersFire() {
    charge();
    rig.standStill(Duration.ofSeconds(15));
    rig.calls
        .removeFirst()
        .done()
        .accept(new CallTransport.Failed(CallTransport.Failure.SILENT, "timed out"));
    rig.settle();

    rig.service = call -> call.answer(200, "approved");
    rig.passMillis(100);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aClockThatJumpsForwardLeavesACallTimeToBeAnswered() {
    charge();
    rig.wallOffsetMillis += 3_600_000;
    rig.passMillis(200);

    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anAnswerThatIsPassedOnIsTakenThoughItsCallIsNotInMemory() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    backlog(100);
    charge();
    while (rig.calls.stream().noneMatch(call -> call.request().equals("charge"))) {
      // Only the owner that saw these refused has set them aside.
      List.copyOf(rig.calls).forEach(call -> call.answer(503, "refused"));
      rig.calls.clear();
      rig.wallOffsetMillis -= 10;
      rig.passMillis(10);
    }
    rig.calls.removeIf(call -> !call.request().equals("charge"));
    Rig.Call first = rig.calls.removeFirst();
    rig.takeOver(rig.b);

    first.answer(200, "approved");
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anAnswerIsPassedOnThroughTwoTakeovers() {
    charge();
    Rig.Call first = rig.calls.removeFirst();
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.log.syncs = false;
    first.answer(200, "approved");
    rig.passMillis(100);

    rig.wallOffsetMillis += 5000;
    rig.takeOver(rig.a);
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerWaitsForASlowDiskToYieldTheInheritedCalls() {
    charge();
    rig.calls.clear();
    rig.wallOffsetMillis += 5000;
    var slowReads = new ArrayList<Runnable>();
    // The head is read first, and then the calls.
    int[] reads = {0};
    rig.stallsWorker = task -> ++reads[0] == 2 && slowReads.add(task);
    rig.takeOver(rig.b);
    rig.passMillis(1500);

    rig.service = call -> call.answer(200, "approved");
    slowReads.forEach(Runnable::run);
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anAnswerWhoseHandlerThrowsOnceStillGoesFirst() {
    charge();
    rig.passMillis(990);
    rig.poison.add("charge=approved");
    rig.calls.removeFirst().answer(200, "approved");
    rig.settle();
    rig.poison.clear();
    rig.passMillis(200);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoBeforeATimerThatIsInTheMailboxAlready(boolean logSyncs) {
    charge();
    rig.passMillis(990);
    var slowWork = new ArrayList<Runnable>();
    rig.stallsWorker = slowWork::add;
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(50);

    rig.poison.add("charge=approved");
    rig.log.syncs = logSyncs;
    rig.stallsWorker = _ -> false;
    slowWork.forEach(Runnable::run);
    rig.passMillis(20);
    rig.poison.clear();
    rig.log.syncs = true;
    rig.passMillis(200);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void aTimerWaitsForAnAnswerWhoseHandlerThrewThoughTheServiceThenFails() {
    charge();
    rig.passMillis(990);
    rig.poison.add("charge=approved");
    rig.service = call -> call.answer(503, "down");
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(900);

    assertTheTimerWaitsForTheAnswer();
  }

  @Test
  void aCallThatMetAStallIsAwaitedAmongItsNeighboursSlowCalls() {
    backlog(600);
    charge();
    rig.leap(Duration.ofMillis(350));
    for (int millis = 350; millis < 1900; millis += 10) {
      rig.calls.removeFirst().answer(200, "approved");
      rig.passMillis(10);
    }

    assertTheTimerWaitsForTheAnswer();
  }

  @Test
  void butACrowdThatTimedOutInTheStallIsAwaited() {
    backlog(600);
    charge();
    rig.leap(Duration.ofSeconds(15));
    rig.calls.forEach(call ->
        call.done().accept(new CallTransport.Failed(CallTransport.Failure.SILENT, "timed out")));
    rig.calls.clear();
    rig.passMillis(100);
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(100);
    Rig.Call last =
        rig.calls.stream().filter(it -> it.request().equals("charge")).findAny().orElseThrow();
    rig.calls.remove(last);
    for (int i = 0; i < 300; i++) {
      rig.calls.removeFirst().answer(200, "approved");
      rig.passMillis(10);
    }
    last.answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void anApprovalIsAwaitedInACrowdEvenIfLaterAttemptsOvertakeIt() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withRatePerSecond(1000));
    Rig.Call overtaken = letACrowdOvertakeACharge();

    overtaken.answer(200, "approved");
    rig.passMillis(20);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  /** For three seconds after a takeover, the service answers the latest attempts first. */
  private Rig.Call letACrowdOvertakeACharge() {
    charge();
    backlog(600);
    rig.passMillis(700);
    takeOverAfterAnOutage();
    rig.passMillis(700);
    Rig.Call charge =
        rig.calls.stream().filter(it -> it.request().equals("charge")).findAny().orElseThrow();
    assertThat(rig.calls.indexOf(charge)).isLessThan(300);
    for (int i = 0; i < 300; i++) {
      rig.calls.removeLast().answer(200, "approved");
      rig.passMillis(10);
    }
    return charge;
  }

  private void assertTheTimerWaitsForTheAnswer() {
    rig.passMillis(30_000);
    assertThat(rig.diary("x")).isEmpty();
    rig.poison.clear();
    rig.service = call -> call.answer(200, "approved");
    rig.calls.forEach(rig.service);
    rig.passMillis(10_000);
    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  private void charge() {
    rig.turn(
        "x",
        thing -> {
          var charge = thing.calls.start("/", "charge");
          thing.timers.set("expiry", Duration.ofSeconds(1), List.of(charge));
        });
  }

  private void backlog(int count) {
    rig.turn("other", it -> IntStream.range(0, count).forEach(i -> it.calls.post("/", "" + i)));
  }

  /** The earlier owner's attempts are lost with it. */
  private void takeOverAfterAnOutage() {
    rig.calls.clear();
    rig.wallOffsetMillis += 5000;
    rig.takeOver(rig.b);
  }
}
