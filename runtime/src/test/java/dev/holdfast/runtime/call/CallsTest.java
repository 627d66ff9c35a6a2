package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.state.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    assertThat(rig.store.count(Layout.CALLS)).isZero();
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
    assertThat(rig.calls).hasSize(150);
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
  void aRetryDoesNotWaitBehindThousandsOfNewCalls() {
    rig = new Rig(Limits.DEFAULTS, Rig.SERVICE.withRatePerSecond(100));
    rig.turn("y", thing -> thing.calls.post("/", "again"));
    rig.calls.removeFirst().answer(503, "busy");
    rig.service = call -> call.answer(200, "ok");

    call("x", 3000);
    rig.passMillis(200);

    assertThat(rig.diary("y")).containsExactly("again=ok");
  }

  /** The service takes 300 calls a second, and 200 are made. */
  @Test
  void afterAnOutageNewCallsOvertakeTheBacklogWhichDrainsWithWhatTheyLeave() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withRatePerSecond(300));
    rig.service = call -> call.answer(500, "down");
    callEveryTick(3000, 2, "old");
    var sent = new ArrayList<String>();
    rig.service =
        call -> {
          sent.add(call.request());
          call.answer(200, "ok");
        };

    callEveryTick(200, 2, "early");
    callEveryTick(1000, 2, "new");

    assertThat(sent).filteredOn("new"::equals).hasSizeGreaterThan(1990);
    assertThat(sent).hasSizeGreaterThan(3400);
    rig.passMillis(30_000);
    assertThat(sent).hasSize(8400);
    assertThat(rig.store.count(Layout.CALLS)).isZero();
  }

  @Test
  void aBacklogGetsAShareThoughNewCallsAreMoreThanTheServiceTakes() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withRatePerSecond(100));
    rig.service = call -> call.answer(200, "ok");
    call("x", 1300);

    callEveryTick(4000, 2, "new");

    List<String> diary = rig.diary("x");
    assertThat(diary.indexOf("new=ok")).isBetween(1000, 1200);
    assertThat(diary).contains("1299=ok");
  }

  @Test
  void callsThatHaveWaitedOnlyAFewSecondsKeepTheirOrder() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE.withRatePerSecond(100));
    rig.service = call -> call.answer(200, "ok");
    call("x", 500);

    callEveryTick(700, 1, "new");

    assertThat(rig.diary("x").indexOf("new=ok")).isEqualTo(500);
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
    rig =
        new Rig(
            Limits.DEFAULTS.withMemory(4 << 20, 4 << 20, 400 << 10, 0),
            Rig.SERVICE.withConcurrency(5000));
    call("x", 2500);
    assertThat(rig.calls).hasSizeBetween(1000, (400 << 10) / 256);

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
  void aCallThatIsUnderWayWhileItsCallerIsStuckIsSentAndHandledOnce() {
    rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);
    call("x", 60);
    rig.a.submit(rig.get("x", _ -> ""));
    Runnable worker = rig.stallWorker();
    rig.passMillis(2000);
    worker.run();
    rig.passMillis(4000);

    assertThat(answerAll()).hasSize(60).doesNotHaveDuplicates();
    assertThat(rig.diary("x")).hasSize(60);
  }

  /** The mailbox still names the finished turn, and a new request makes up the count of events. */
  @Test
  void anAnswerIsNotGivenUpOnceHandledThoughItsWorkerStallsAndItsCallerIsSuspended() {
    call("x", 1);
    Runnable stall =
        () -> {
          rig.passMillis(1500);
          rig.tenant().objects().quarantine().suspend(new ObjectAddress("thing", "x"));
          rig.settle();
          rig.a.submit(rig.get("x", _ -> ""));
          rig.passMillis(10);
        };
    rig.onLine =
        _ -> {
          rig.passMillis(10);
          // The worker asks this as its slice ends.
          rig.allocatedBytes =
              () -> {
                rig.allocatedBytes = () -> 0;
                stall.run();
                return 0;
              };
        };
    answerAll();
    rig.retry("x");

    assertThat(rig.diary("x")).hasSize(1);
  }

  /** Far more objects wait than there are lanes for, so some are found only by a sweep. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachAnswerIsHandledOnceThroughFailuresLaggingFoldsHeldGatesAndTakeovers(long seed) {
    assertEachAnswerIsHandledOnce(seed, Rig.SERVICE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachAnswerIsHandledOnceThoughNewCallsKeepOvertaking(long seed) {
    assertEachAnswerIsHandledOnce(seed, Rig.SERVICE.withTimeout(Duration.ofMillis(1)));
  }

  private void assertEachAnswerIsHandledOnce(long seed, Destination service) {
    var random = new Random(seed);
    var made = new TreeMap<String, List<String>>();
    rig = new Rig(Rig.TINY_WINDOWS, service);
    for (int step = 0; step < 1500; step++) {
      String id = random.nextInt(3) == 0 ? "hot" : "o" + random.nextInt(60);
      String request = id + "/" + step;
      rig.log.folds = random.nextInt(4) == 0;
      rig.log.confirms = random.nextBoolean();
      rig.owner().send(rig.get(id, _ -> "a read, which may hold the gate"));
      rig.turn(id, thing -> thing.calls.post("/", request));
      made.computeIfAbsent(id, _ -> new ArrayList<>()).add(request + "=ok");
      boolean isDown = step / 300 % 2 == 1;
      for (int answers = random.nextInt(4); answers > 0 && !rig.calls.isEmpty(); answers--) {
        Rig.Call call = rig.calls.remove(random.nextInt(rig.calls.size()));
        call.answer(isDown && call.request().hashCode() % 8 != 0 ? 500 : 200, "ok");
      }
      rig.passMillis(10 * random.nextInt(5));
      if (random.nextInt(400) == 0) {
        rig.log.confirms = true;
        rig.settle();
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
    }
    rig.log.folds = true;
    rig.log.confirms = true;
    rig.service = call -> call.answer(200, "ok");
    List.copyOf(rig.calls).forEach(rig.service);
    rig.passMillis(30_000);

    made.forEach(
        (id, lines) -> assertThat(rig.diary(id)).containsExactlyInAnyOrderElementsOf(lines));
    assertThat(rig.owner().shards.stats().pendingCalls()).isZero();
    assertThat(rig.store.count(Layout.CALLS)).isZero();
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

  private void callEveryTick(int ticks, int count, String request) {
    for (int tick = 0; tick < ticks; tick++) {
      rig.turn(
          "x", thing -> IntStream.range(0, count).forEach(_ -> thing.calls.post("/", request)));
      rig.passMillis(10);
    }
  }

  private void call(String id, int count) {
    rig.turn(id, thing -> IntStream.range(0, count).forEach(i -> thing.calls.post("/", "" + i)));
  }
}
