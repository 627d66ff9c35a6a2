package dev.holdfast.runtime.work.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.queue.ItemNumber;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallsTest {
  private Rig rig = new Rig();

  @Test
  void aCallLeavesOnlyOnceItsTurnIsDurableAndIsAnsweredInALaterTurn() {
    rig.log.syncs = false;
    rig.turn("x", thing -> thing.calls.post("/charges", "charge"));
    rig.passMillis(100);
    assertThat(rig.calls).isEmpty();

    rig.log.syncs = true;
    rig.settle();
    assertThat(rig.calls.getFirst().attempt().path()).isEqualTo("/charges");
    rig.calls.removeFirst().answer(200, "approved");
    rig.passMillis(10_000);

    assertThat(rig.diary("x")).containsExactly("charge=approved");
    assertThat(rig.calls).isEmpty();
    assertThat(rig.store.countWork()).isZero();
  }

  @Test
  void theNextOwnerSendsACallUnderTheSameKeyAndOnlyItsAnswerCounts() {
    call("x", 2);
    rig.takeOver(rig.b);
    rig.passMillis(10);
    rig.turn("x", thing -> thing.calls.post("/", "new"));

    var keys = rig.calls.stream().map(call -> call.attempt().idempotencyKey()).toList();
    assertThat(keys.subList(2, 4)).isEqualTo(keys.subList(0, 2));
    assertThat(keys.subList(2, 5)).doesNotHaveDuplicates();

    rig.calls.forEach(call -> call.answer(200, "ok"));
    rig.settle();
    assertThat(rig.diary("x")).containsExactly("0=ok", "1=ok", "new=ok");
  }

  @Test
  void aFailedCallIsRetriedWithBackOffUntilItsAnswerIsHandled() {
    rig.poison.add("0=nonsense");
    call("x", 1);
    rig.calls.removeFirst().answer(503, "busy");
    rig.passMillis(20);
    assertThat(rig.calls).isEmpty();
    rig.passMillis(40);
    rig.calls.removeFirst().answer(200, "nonsense");
    rig.passMillis(120);
    rig.calls.removeFirst().answer(200, "ok");
    rig.settle();

    assertThat(rig.diary("x")).containsExactly("0=ok");
  }

  @Test
  void aDestinationsConcurrencyAndRateAreKeptTo() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(150).withRatePerSecond(100));
    call("x", 500);

    rig.passMillis(1000);
    assertThat(rig.calls).hasSizeBetween(99, 104);
    rig.passMillis(1000);
    assertThat(rig.calls).as("all but the reserve for other kinds").hasSize(150 - 150 / 8);
  }

  @Test
  void aBacklogIsSentAtTheFullRateAndAfterItACallCostsTwoEntries() {
    startABacklogOfThirtySeconds();
    rig.passMillis(30_100);
    assertThat(rig.diary("x")).hasSize(3001);

    int entries = rig.log.length();
    for (int i = 0; i < 100; i++) {
      call("x", 1);
      rig.passMillis(50);
    }

    assertThat(rig.log.length() - entries).isEqualTo(200);
  }

  @Test
  void aSlowLogCostsABacklogLittleOfItsRate() {
    startABacklogOfThirtySeconds();
    rig.log.syncs = false;
    for (int millis = 0; millis < 31_000; millis += 200) {
      int appended = rig.log.length();
      rig.passMillis(200);
      rig.log.syncThrough(appended);
    }

    assertThat(rig.a.shards.stats().pendingCalls()).isZero();
  }

  @Test
  void aTimeOutTooLongToKeepIsRefusedWhereItIsDeclared() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Rig.SERVICE.withTimeout(Duration.ofMillis(Long.MAX_VALUE)))
        .withMessageContaining("a year at most");
  }

  @Test
  void aServiceThatIsDownIsNotFlooded() {
    rig.service =
        call -> {
          rig.calls.add(call);
          call.answer(500, "down");
        };
    call("x", 5000);
    rig.calls.clear();
    rig.passMillis(2000);

    assertThat(rig.calls).hasSizeBetween(1, 110);
  }

  @Test
  void aNewCallDoesNotWaitBehindThousandsOfRetries() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(5000));
    call("x", 3000);
    rig.service = call -> call.answer(call.request().equals("good") ? 200 : 503, "ok");
    List.copyOf(rig.calls).forEach(rig.service);
    rig.passMillis(1000);

    rig.turn("y", thing -> thing.calls.post("/", "good"));
    rig.passMillis(100);

    assertThat(rig.diary("y")).containsExactly("good=ok");
  }

  @Test
  void aNewCallDoesNotWaitForItsObjectsBacklogAndManyNewOnesDoNotStarveThat() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withRatePerSecond(100));
    rig.service = call -> call.answer(200, "ok");
    call("x", 1000);
    rig.passMillis(1000);

    rig.turn("x", thing -> thing.calls.post("/", "new"));
    rig.passMillis(50);
    assertThat(rig.diary("x")).contains("new=ok");

    for (int millis = 0; millis < 19_000; millis += 10) {
      call("x", 2);
      rig.passMillis(10);
    }
    assertThat(rig.diary("x")).contains("999=ok");
  }

  @Test
  void aCallAndItsTimeOutReadNothingFromTheStore() {
    Consumer<Thing> hold =
        it -> {
          String name = "t" + it.count.next();
          it.timers.set(name, Duration.ofMinutes(1), List.of(it.calls.start("/", name)));
        };
    rig.store.scannedFrom.clear();
    rig.store.beforeGet = rig.store.scannedFrom::add;
    rig.turn("x", hold);

    for (int i = 0; i < 1000; i++) {
      rig.turn("x", hold);
      Rig.Call oldest = rig.calls.removeFirst();
      oldest.answer(200, "ok");
      rig.turn("x", it -> it.timers.cancel(oldest.request()));
    }

    assertThat(rig.store.scannedFrom).noneMatch(key -> key.isIn(Layout.WORK, Layout.WAKE.end()));
  }

  @Test
  void aServiceThatRecoversDoesNotBuryASlowObjectInAnswers() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(8192));
    rig.service = call -> call.answer(503, "down");
    call("x", 20_000);
    rig.passMillis(5000);

    rig.service = rig.calls::add;
    rig.passMillis(100);
    rig.calls.removeFirst().answer(200, "ok");
    rig.turn("x", thing -> thing.calls.post("/", "new"));

    assertThat(rig.calls).hasSizeBetween(1000, 1100).anyMatch(it -> it.request().equals("new"));
    assertThat(answerAll()).hasSizeGreaterThan(19_000);
  }

  @Test
  void thousandsOfRepeatsThatHangDoNotKeepARetryOfTheirObjectWaiting() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withConcurrency(8192));
    call("x", 3000);
    rig.takeOver(rig.b);
    rig.passMillis(5000);

    rig.turn("x", thing -> thing.calls.post("/", "again"));
    rig.service = call -> call.answer(200, "ok");
    rig.calls.getLast().answer(503, "busy");
    rig.passMillis(100);

    assertThat(rig.diary("x")).containsExactly("again=ok");
  }

  @Test
  void aRetryDoesNotWaitBehindThousandsOfNewCalls() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withRatePerSecond(100));
    rig.turn("y", thing -> thing.calls.post("/", "again"));
    rig.calls.removeFirst().answer(503, "busy");
    rig.service = call -> call.answer(200, "ok");

    call("x", 3000);
    rig.passMillis(200);

    assertThat(rig.diary("y")).containsExactly("again=ok");
  }

  @Test
  void pastItsBacklogAnObjectRefusesWritesServesReadsAndDropsNothing() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withBacklog(1000));
    rig.service = call -> call.answer(500, "down");
    call("x", 1000);

    assertThat(rig.turn("x", thing -> thing.count.next()).status).isEqualTo(429);
    assertThat(rig.diary("x")).isEmpty();

    rig.service = call -> call.answer(200, "ok");
    rig.passMillis(10_000);
    assertThat(rig.diary("x")).hasSize(1000).doesNotHaveDuplicates();
    assertThat(rig.turn("x", thing -> thing.count.next()).status).isEqualTo(200);
  }

  @Test
  void writesThatAreRefusedForABacklogDoNotGetReadsTurnedAway() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withBacklog(1000));
    rig.service = call -> call.answer(500, "down");
    call("x", 1000);

    for (int i = 0; i < 200; i++) {
      for (Rig.Site door : List.of(rig.a, rig.outsider)) {
        assertThat(door.send(rig.post("x", thing -> thing.count.next())).status).isEqualTo(429);
        assertThat(door.send(rig.get("x", thing -> thing.count.get())).status).isEqualTo(200);
      }
    }
  }

  @Test
  void onceANodesWindowsAreFullFurtherCallsWaitOnDiskAndAreAllSentLater() {
    // One object's calls of one kind may take nearly half of it.
    rig =
        new Rig(
            Limits.DEFAULTS.withMemory(4 << 20, 4 << 20, 640 << 10, 0),
            Rig.SERVICE.withConcurrency(5000));
    call("x", 2500);
    assertThat(rig.calls).hasSizeBetween(1000, (640 << 10) / 2 / 256);

    rig.service = call -> call.answer(200, "ok");
    List.copyOf(rig.calls).forEach(rig.service);
    rig.passMillis(1000);

    assertThat(rig.diary("x")).hasSize(2500).doesNotHaveDuplicates();
  }

  @Test
  void theSizeOfABacklogSurvivesATakeover() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    for (int i = 0; i < 100; i++) {
      call("x", 100);
    }
    rig.takeOver(rig.b);
    rig.passMillis(10);

    assertThat(rig.b.shards.stats().pendingCalls()).isBetween(5900L, 10_000L);
  }

  @Test
  void callsThatAlwaysFailMakeWayForThoseBehindThemAndAreNotForgotten() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    rig.service = call -> call.answer(call.request().equals("good") ? 200 : 400, "ok");
    call("x", 60);
    rig.turn("y", thing -> thing.calls.post("/", "good"));
    rig.passMillis(10_000);
    assertThat(rig.diary("y")).containsExactly("good=ok");

    rig.service = call -> call.answer(200, "ok");
    rig.passMillis(10_000);
    assertThat(rig.diary("x")).hasSize(60);
  }

  @Test
  void aNewOwnerDoesNotScanTheKeysOfCallsAnsweredLongAgo() {
    rig.service = call -> call.answer(200, "ok");
    for (int i = 0; i < 50; i++) {
      call("x", 100);
      rig.passMillis(10);
    }
    rig.service = rig.calls::add;
    call("x", 1);
    rig.store.scannedFrom.clear();
    rig.store.scannedTo.clear();
    rig.takeOver(rig.b);
    rig.passMillis(10);

    Key last = new ItemNumber(1, 5001).toKey();
    assertThat(rig.store.scannedFrom)
        .filteredOn(key -> key.startsWith(Layout.WORK))
        .singleElement()
        .asString()
        .endsWith(last.toString());
  }

  @Test
  void pagingDoesNotTakeACallAroundItsGate() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    call("y", 100);
    rig.log.confirms = false;
    rig.a.send(rig.get("x", _ -> "a read that holds the gate"));
    rig.turn("x", thing -> thing.calls.post("/", "behind the read"));
    assertThat(answerAll()).hasSize(100).doesNotContain("behind the read");

    rig.log.confirms = true;
    rig.settle();

    assertThat(answerAll()).containsExactly("behind the read");
  }

  @Test
  void aCallThatIsSentTwiceByOneOwnerIsHandledOnce() {
    call("x", 60);
    rig.a.submit(
        rig.get(
            "x",
            _ -> {
              rig.engine().objects().quarantine().suspend(new ObjectAddress("thing", "x"));
              rig.passMillis(3000);
              return "a turn that is given up";
            }));
    rig.settle();
    rig.retry("x");

    assertThat(answerAll()).hasSize(120);
    rig.passMillis(100);
    assertThat(rig.diary("x")).hasSize(60);
    assertThat(rig.a.shards.callsInDoubt()).isZero();
  }

  private void startABacklogOfThirtySeconds() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withRatePerSecond(100));
    rig.service = call -> call.answer(200, "ok");
    call("x", 3001);
  }

  /** Answers calls until no more come, and returns what they asked. */
  private List<String> answerAll() {
    var asked = new ArrayList<String>();
    while (!rig.calls.isEmpty()) {
      Rig.Call call = rig.calls.removeFirst();
      asked.add(call.request());
      call.answer(200, "ok");
      rig.settle();
    }
    return asked;
  }

  private void call(String id, int count) {
    rig.turn(id, thing -> IntStream.range(0, count).forEach(i -> thing.calls.post("/", "" + i)));
  }
}
