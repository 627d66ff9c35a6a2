package dev.holdfast.runtime.work.timer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ManyTimersTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final List<String> fired = new ArrayList<>();
  private Rig rig;

  @BeforeEach
  void start() {
    start(Rig.TINY_WINDOWS);
  }

  @Test
  void aNewOwnerAnswersNoRequestBeforeTheOverdueTimersHaveFired() {
    set("x", 2000, SECOND);
    rig.wallOffsetMillis += 5000;
    rig.takeOver(rig.b);

    Rig.Answer read = rig.b.send(rig.get("x", _ -> fired.size()));
    rig.passMillis(5000);

    assertThat(read.body).isEqualTo("2000");
    assertThat(rig.store.countTimers()).isZero();
  }

  @Test
  void aRequestThatWaitsForTimersGoesToTheNextOwner() {
    rig.turn(
        "x", it -> IntStream.range(0, 10).forEach(i -> it.timers.set("t" + i, SECOND, List.of())));
    rig.turn("x", it -> it.calls.post("/", "q"));
    rig.unreadSinceNanos = OptionalLong.of(rig.nanos());
    rig.passMillis(2000);
    Rig.Answer read = rig.outsider.send(rig.get("x", _ -> fired.size()));
    assertThat(read.status).isZero();

    rig.unreadSinceNanos = OptionalLong.empty();
    rig.takeOver(rig.b);
    rig.passMillis(500);

    assertThat(read.body).isEqualTo("10");
    assertThat(rig.a.shards.stats().waitingBytes()).isZero();
  }

  @Test
  void aRequestBehindTimersThatWaitForRoomInTheLogGoesToTheNextOwner() {
    set("x", 10, SECOND);
    rig.log.room = false;
    rig.passMillis(2000);
    Rig.Answer read = rig.outsider.send(rig.get("x", _ -> fired.size()));

    rig.takeOver(rig.b);
    rig.passMillis(500);

    assertThat(rig.a.shards.stats().waitingBytes()).isZero();
    assertThat(read.body).isEqualTo("10");
  }

  @Test
  void anObjectWithNoTimersDoesNotWaitForThoseOfACrowd() {
    IntStream.range(0, 100).forEach(i -> set("x" + i, 1, SECOND));
    rig.log.syncs = false;
    rig.passMillis(2000);

    rig.a.send(rig.get("y", _ -> fired.add("the request")));

    assertThat(fired).contains("the request");
  }

  @Test
  void manyTimersBehindAShutGateDelayNoNeighbourAndLoseNothing() {
    set("x", 500, SECOND);
    rig.turn("y", thing -> thing.timers.set("alarm", SECOND.plusMillis(100)));
    rig.log.syncs = false;
    rig.passMillis(1150);
    assertThat(fired).contains("alarm");

    rig.log.syncs = true;
    rig.passMillis(100);

    assertThat(rig.diary("x")).hasSize(500).doesNotHaveDuplicates();
  }

  @Test
  void aNewOwnerFindsTheTimersThatOverflowedBelowLaterOnes() {
    set("x", 100, SECOND);
    set("y", 5000, SECOND.plusMillis(100));
    rig.a.submit(rig.get("x", _ -> ""));
    rig.stallWorker();
    rig.passMillis(3000);

    rig.takeOver(rig.b);
    rig.passMillis(1000);

    assertThat(rig.diary("x")).hasSize(100);
  }

  @Test
  void thousandsOfOneObjectsTimersFireInOneWaitAtTheGateButNotAll() {
    for (int i = 0; i < 40; i++) {
      String prefix = i + "-";
      rig.turn("x", it -> IntStream.range(0, 1000).forEach(n -> it.timers.set(prefix + n, SECOND)));
    }
    rig.log.syncs = false;
    rig.passMillis(1100);
    assertThat(fired.size()).isBetween(5000, 25_000);

    rig.log.syncs = true;
    rig.passMillis(100);

    assertThat(fired).hasSize(40_000).doesNotHaveDuplicates();
  }

  @Test
  void atMostEightThousandOfOneObjectsTimersFireInOneWaitAtTheGate() {
    start(Limits.DEFAULTS);
    for (int i = 0; i < 12; i++) {
      String prefix = i + "-";
      rig.turn("x", it -> IntStream.range(0, 1000).forEach(n -> it.timers.set(prefix + n, SECOND)));
    }
    rig.log.syncs = false;
    rig.passMillis(1100);
    int firedInOneWait = fired.size();

    rig.log.syncs = true;
    rig.passMillis(100);

    assertThat(fired).hasSize(12_000).doesNotHaveDuplicates();
    assertThat(firedInOneWait).isBetween(5000, 8000);
  }

  @Test
  void alsoWhileUnansweredCallsTakeAllTheMemoryThatTheyMay() {
    start(Limits.DEFAULTS.withMemory(128 << 20, 256 << 20, 16 << 20, 0));
    String request = "q".repeat(100_000);
    IntStream.range(0, 100).forEach(_ -> rig.turn("other", it -> it.calls.post("/", request)));
    for (int i = 0; i < 5; i++) {
      String prefix = i + "-";
      rig.turn("x", it -> IntStream.range(0, 1000).forEach(n -> it.timers.set(prefix + n, SECOND)));
    }
    rig.log.syncs = false;
    rig.passMillis(1100);

    assertThat(fired).hasSize(5000);
  }

  @Test
  void timersKeepTheirOrderWhenTheNodesMemoryForThemIsFull() {
    var delays = new ArrayList<>(IntStream.range(1000, 1040).boxed().toList());
    var random = new Random(1);
    for (int object = 0; object < 200; object++) {
      Collections.shuffle(delays, random);
      rig.turn(
          "x" + object, it -> delays.forEach(ms -> it.timers.set("t" + ms, Duration.ofMillis(ms))));
    }
    rig.takeOver(rig.b);
    rig.log.syncs = false;
    rig.passMillis(1020);
    rig.log.syncs = true;
    rig.passMillis(3000);

    for (int object = 0; object < 200; object++) {
      assertThat(rig.diary("x" + object)).hasSize(40).doesNotHaveDuplicates().isSorted();
    }
  }

  @Test
  void timersThatAnAnswerSendsBackKeepTheirOrder() {
    start(Limits.DEFAULTS);
    rig.turn("x", it -> it.calls.post("/", "q"));
    rig.turn("x", it -> IntStream.range(1000, 1700).forEach(i -> it.timers.set("t" + i, SECOND)));
    rig.poison.add("q=a");
    rig.onLine =
        line -> {
          if (line.equals("t1000")) {
            rig.calls.getLast().answer(200, "a");
            // It ends the batch, so that the answer can come.
            rig.standStill(Duration.ofMillis(1));
          }
        };
    rig.passMillis(1050);
    assertThat(rig.diary("x").size()).isBetween(1, 699);

    rig.poison.clear();
    rig.service = call -> call.answer(200, "a");
    // The timers wait for a repeat that is already under way, too.
    rig.calls.stream().skip(1).forEach(rig.service);
    rig.passMillis(3000);

    assertThat(rig.diary("x")).filteredOn(it -> it.startsWith("t")).hasSize(700).isSorted();
  }

  @Test
  void timersHaveAHeadStartOverRequestsAndThenShareTheTime() {
    start(Limits.DEFAULTS);
    set("x", 100, SECOND);
    rig.onLine =
        line -> {
          fired.add(line);
          rig.standStill(Duration.ofMillis(5));
        };
    rig.standStill(SECOND.plusMillis(1));
    for (int i = 0; i < 100; i++) {
      rig.a.submit(
          rig.get(
              "x",
              _ -> {
                rig.standStill(Duration.ofMillis(5));
                return fired.add("request");
              }));
    }

    rig.settle();

    assertThat(fired.indexOf("request")).isBetween(50, 53);
    assertThat(fired.subList(0, 100)).filteredOn("request"::equals).hasSizeBetween(23, 25);
  }

  @Test
  void dueTimersWaitForRoomInTheLog() {
    start(Limits.DEFAULTS);
    set("x", 200, SECOND);
    rig.onLine =
        line -> {
          fired.add(line);
          rig.log.room = false;
          rig.engine().objects().advanced();
        };
    rig.passMillis(1100);
    assertThat(fired).hasSize(1);

    rig.onLine = fired::add;
    rig.log.room = true;
    rig.passMillis(10);

    assertThat(fired).hasSize(200);
  }

  @Test
  void settingAParkedTimerThatHasLeftMemoryRemovesItsNotice() {
    rig.poison.add("t0");
    set("x", 1, SECOND);
    rig.passMillis(20_000);
    assertThat(rig.parked()).hasSize(1);
    rig.takeOver(rig.b);

    set("x", 1, Duration.ofDays(1));

    assertThat(rig.parked()).isEmpty();
  }

  private void start(Limits limits) {
    rig = new Rig(limits, Rig.SERVICE);
    rig.onLine = fired::add;
  }

  private void set(String id, int count, Duration delay) {
    rig.turn(id, it -> IntStream.range(0, count).forEach(i -> it.timers.set("t" + i, delay)));
  }
}
