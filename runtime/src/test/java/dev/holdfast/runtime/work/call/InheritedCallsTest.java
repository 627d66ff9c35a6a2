package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.TurnTask;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which timers wait for the calls that a new owner inherits, and for how long. */
class InheritedCallsTest {
  private final List<String> lines = new ArrayList<>();
  private Rig rig;

  @Test
  void aTimerWaitsForItsCallHoweverLongItsOwnObjectsBacklog() {
    start(Limits.DEFAULTS);
    backlog("x", 3000);
    charge(Duration.ofSeconds(1));
    takeOverAfterAnOutage();
    rig.passMillis(40_000);

    assertThat(lines).containsSubsequence("charge=approved", "expiry");
  }

  @Test
  void aNewOwnerRunsARequestBeforeItHasReadAllItsCalls() {
    rig = new Rig();
    backlog("x", 3000);
    rig.passMillis(100);
    rig.store.beforeScan = () -> rig.standStill(Duration.ofMillis(1));
    var heldBack = new ArrayList<Runnable>();
    rig.delaysWork = task -> task instanceof TurnTask && heldBack.add(task);
    rig.takeOver(rig.b);
    rig.store.rowsScanned = 0;

    Rig.Answer rowsRead = rig.b.send(rig.get("x", _ -> rig.store.rowsScanned));
    rig.delaysWork = _ -> false;
    heldBack.forEach(Runnable::run);
    rig.passMillis(100);

    assertThat(Integer.parseInt(rowsRead.body)).isLessThan(500);
    assertThat(rig.store.rowsScanned).isGreaterThanOrEqualTo(3000);
  }

  @Test
  void afterAnAcceptedLossEveryCallIsInDoubt() {
    startWorkingOffABacklog(Limits.DEFAULTS);
    rig.passMillis(1000);

    rig.wallOffsetMillis += 5000;
    rig.acceptLoss(rig.b);
    rig.passMillis(40_000);

    assertThat(lines).containsSubsequence("charge=approved", "expiry");
  }

  @Test
  void callsThatWereSentWhileTheLogStalledAreAnsweredBeforeTheNextOwnerFiresATimer() {
    startWorkingOffABacklog(Limits.DEFAULTS);
    rig.passMillis(1000);
    rig.log.syncs = false;
    List<String> lost = loseAnswersFor(2000);
    assertThat(lost).isNotEmpty();

    lines.clear();
    takeOverAfterAnOutage();

    assertAnsweredPromptlyAndBeforeTheExpiry(lost);
  }

  @Test
  void inheritedCallsThatASuccessorSentAreAnsweredBeforeAThirdOwnerFiresATimer() {
    startWorkingOffABacklog(Limits.DEFAULTS);
    rig.passMillis(500);
    rig.takeOver(rig.b);
    rig.passMillis(1000);
    List<String> lost = loseAnswersFor(1000);
    assertThat(lost).hasSizeGreaterThan(90);

    rig.service = call -> call.answer(200, "approved");
    rig.wallOffsetMillis += 5000;
    rig.takeOver(rig.a);

    assertAnsweredPromptlyAndBeforeTheExpiry(lost);
  }

  /** A new owner doubts every call that it inherits, whether it was ever sent or not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogThatNobodyHasSentDelaysOnlyTheTimersThatGuardIt(boolean onDisk) {
    startWorkingOffABacklog(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    rig.turn("x", thing -> thing.timers.set("tick", Duration.ofSeconds(4), List.of()));
    rig.passMillis(1000);

    takeOverAfterAnOutage();
    Rig.Answer read = rig.b.send(rig.get("x", _ -> ""));
    rig.passMillis(900);
    assertThat(read.status).isEqualTo(200);
    assertThat(lines).contains("tick", "charge=approved").doesNotContain("expiry");

    for (int millis = 0; millis < 40_000 && rig.b.shards.callsInDoubt() > 0; millis += 10) {
      assertThat(lines.getLast()).isNotEqualTo("expiry");
      rig.passMillis(10);
    }
    rig.passMillis(20);
    assertThat(lines).containsOnlyOnce("2999=approved", "charge=approved").endsWith("expiry");
  }

  /** Expected to fail. */
  @Test
  void andNotEvenAPlainTimerOnceTheCallsThatWereSentAreAnswered() {
    startWorkingOffABacklog(Limits.DEFAULTS);
    rig.passMillis(1000);

    takeOverAfterAnOutage();
    rig.passMillis(5000);

    assertThat(lines).contains("charge=approved");
    assertThat(lines).as("the known bug still shows").doesNotContain("expiry");
    Assumptions.abort("known bug: journal/bugs/inherited-calls-wait-behind-their-own-backlog.md");
  }

  @Test
  void aTimerWaitsWhileOnlyTheRateHoldsItsCallBack() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withRatePerSecond(1));
    backlog("x", 3);
    charge(Duration.ofSeconds(1));
    takeOverAfterAnOutage();
    rig.passMillis(6000);

    assertThat(rig.diary("x"))
        .containsExactlyInAnyOrder(
            "0=approved", "1=approved", "2=approved", "charge=approved", "expiry")
        .endsWith("expiry");
  }

  @Test
  void andWhileTheAnswersAheadOfItWaitForTheLog() {
    start(Rig.TINY_WINDOWS);
    backlog("other", 100);
    charge(Duration.ofSeconds(1));
    takeOverAfterAnOutage();
    rig.log.syncs = false;
    rig.passMillis(3000);
    rig.log.syncs = true;
    rig.passMillis(2000);

    assertThat(rig.diary("x")).containsExactly("charge=approved", "expiry");
  }

  @Test
  void theCallsOfAnObjectWhoseTimerIsDueGoFirst() {
    start(Limits.DEFAULTS);
    backlog("other", 3000);
    charge(Duration.ofSeconds(1));
    takeOverAfterAnOutage();
    rig.passMillis(100);

    assertThat(lines).containsSubsequence("charge=approved", "expiry");
  }

  @Test
  void anObjectWithNoInheritedCallDoesNotWaitForThoseOnDisk() {
    start(Rig.TINY_WINDOWS);
    backlog("other", 3000);
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1)));
    takeOverAfterAnOutage();
    rig.passMillis(100);

    assertThat(lines).contains("expiry");
  }

  @Test
  void norDoesOneWhoseOwnHaveBeenReached() {
    start(Rig.TINY_WINDOWS);
    backlog("other", 200);
    charge(Duration.ofSeconds(1));
    backlog("other", 3000);
    takeOverAfterAnOutage();
    rig.passMillis(2500);

    assertThat(lines).containsSubsequence("charge=approved", "expiry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritedCallsStayInDoubtHoweverOftenTheyAreRefused(boolean onDisk) {
    start(onDisk ? Rig.TINY_WINDOWS : Limits.DEFAULTS);
    backlog("x", 500);
    charge(Duration.ofSeconds(1));
    takeOverAfterAnOutage();
    rig.service = call -> call.answer(call.request().equals("new") ? 200 : 500, "");
    // New calls keep the service from counting as down.
    for (int i = 0; i < 600; i++) {
      rig.turn("other", thing -> thing.calls.post("/", "new"));
      rig.passMillis(100);
    }

    assertThat(lines).contains("new=").doesNotContain("expiry");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 9, 20, 21, 22, 23})
  void aCallThatIsBackingOffIsSentOnceMoreWhenItsTimerComesDue(int outageSeconds) {
    start(Limits.DEFAULTS);
    charge(Duration.ofSeconds(outageSeconds));
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.passMillis(outageSeconds * 1000L - 100);
    rig.service = rig.calls::add;
    rig.calls.clear();
    rig.passMillis(500);
    rig.calls.forEach(call -> call.answer(200, "approved"));
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void alsoIfAStallHasMadeTheTimerLate() {
    start(Limits.DEFAULTS);
    charge(Duration.ofSeconds(10));
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.passMillis(5000);
    rig.service = call -> call.answer(200, "approved");
    rig.leap(Duration.ofSeconds(10));
    rig.passMillis(20);

    assertThat(lines).containsExactly("charge=approved", "expiry");
  }

  @Test
  void ticksNeitherWaitForAnInheritedCallNorHaveItSentMoreOften() {
    start(Limits.DEFAULTS);
    rig.turn("x", thing -> thing.calls.post("/", "refused"));
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.passMillis(20_000);
    int[] attempts = {0};
    rig.service =
        call -> {
          attempts[0]++;
          call.answer(503, "down");
        };
    for (int i = 0; i < 200; i++) {
      rig.turn("x", thing -> thing.timers.set("tick", Duration.ofMillis(10), List.of()));
      rig.passMillis(50);
    }
    assertThat(lines).hasSize(200);
    assertThat(attempts[0]).isLessThan(20);

    rig.service = rig.calls::add;
    rig.turn("x", thing -> thing.timers.set("expiry", Duration.ofSeconds(1), List.of()));
    rig.passMillis(1900);
    assertThat(lines).endsWith("expiry");
  }

  private void start(Limits limits) {
    rig = new Rig(limits, Rig.SERVICE.withRatePerSecond(100));
    rig.onLine = lines::add;
  }

  private void startWorkingOffABacklog(Limits limits) {
    start(limits);
    rig.service = call -> call.answer(200, "approved");
    backlog("x", 3000);
    charge(Duration.ofSeconds(4));
  }

  private List<String> loseAnswersFor(int millis) {
    rig.service = rig.calls::add;
    rig.passMillis(millis);
    return rig.calls.stream().map(call -> call.request() + "=approved").toList();
  }

  private void assertAnsweredPromptlyAndBeforeTheExpiry(List<String> answers) {
    rig.passMillis(3000);
    assertThat(lines).containsAll(answers);
    rig.passMillis(30_000);
    assertThat(lines.subList(0, lines.indexOf("expiry"))).containsAll(answers);
  }

  private void charge(Duration time) {
    rig.turn(
        "x",
        thing -> {
          thing.calls.post("/", "charge");
          thing.timers.set("expiry", time);
        });
  }

  private void backlog(String id, int count) {
    rig.turn(id, it -> IntStream.range(0, count).forEach(i -> it.calls.post("/", "" + i)));
  }

  private void takeOverAfterAnOutage() {
    rig.service = call -> call.answer(200, "approved");
    rig.wallOffsetMillis += 5000;
    rig.takeOver(rig.b);
  }
}
