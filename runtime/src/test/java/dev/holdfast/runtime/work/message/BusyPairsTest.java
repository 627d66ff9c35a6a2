package dev.holdfast.runtime.work.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pairs of objects with more open messages than their shard's window holds. */
class BusyPairsTest {
  private final List<String> handled = new ArrayList<>();
  private final int[] sent = new int[4];
  private final List<Runnable> workers = new ArrayList<>();
  private Rig rig;

  @ParameterizedTest
  @ValueSource(ints = {16 << 10, 2 << 20})
  void messagesFlowAgainAfterAStallThoughTheirSenderNeverPauses(int windowBytes) {
    start(windowBytes);
    Runnable worker = block("r0");
    int batch = Math.max(1, windowBytes >> 16);
    for (int tick = 0; tick < 1200; tick++) {
      send(0, batch);
      rig.passMillis(10);
      if (tick == 300) {
        worker.run();
      }
    }

    assertThat(handled).hasSize(sent[0]);
    assertAllInOrder();
  }

  /** Too many are stuck for each to overflow, so they are set aside, and ever more follow. */
  @Test
  void aPairThatWasSetAsideReturnsThoughOthersKeepGettingStuck() {
    start(64 << 10);
    sendToBlockedStrangers(0, 40);
    Runnable worker = block("r0");
    send(0, 1);
    sendToBlockedStrangers(40, 90);
    worker.run();
    send(0, 1);

    sendToBlockedStrangers(90, 400);

    assertThat(handled).containsExactly("0:0", "0:1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void slowReceiversDoNotHoldUpTheirNeighbours(int slow) {
    start(4 << 20);
    rig.log.syncs = false;
    IntStream.range(0, slow).forEach(receiver -> send(receiver, 8000));
    send(3, 1);

    // With so few syncs, the receivers are slow but never stand still.
    for (int i = 0; i < 4; i++) {
      rig.log.syncThrough(rig.log.length());
      rig.passMillis(400);
    }
    assertThat(handled.size()).isLessThan(5000);
    assertThat(handled.indexOf("3:0")).isNotNegative();

    rig.log.syncs = true;
    rig.passMillis(100);
    assertAllInOrder();
  }

  /** Each has less than a share of the window, or has it in flight, and none ever stands still. */
  @Test
  void aCrowdOfSlowReceiversDoesNotHoldUpANeighbour() {
    assertThat(isServedBesideSlow(20)).isTrue();
  }

  /** With a thousand, a round takes so long that each of them seems to stand still. */
  @ParameterizedTest
  @ValueSource(ints = {350, 1000})
  void hundredsOfSlowReceiversDoNotHoldUpANeighbour(int receivers) {
    assertThat(isServedBesideSlow(receivers)).isTrue();
  }

  @Test
  void andTheirBacklogIsReadOnlyAFewTimesThoughEachOfThemOverflows() {
    var _ = isServedBesideSlow(1000);

    letWorkersCatchUp();

    assertThat(handled).hasSize(40_001);
    assertThat(rig.store.rowsScanned).isLessThan(10 * 40_000);
  }

  @Test
  void norDoMoreReceiversThanTheSendBudgetHasRoomFor() {
    assertThat(isServedBesideSlow(20_000, Duration.ofNanos(500_000))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {16 << 10, 64 << 10, 256 << 10, 1 << 20, 2 << 20})
  void messagesArriveOnceAndInOrderThroughStallsRefusalsAndTakeovers(int windowBytes) {
    start(windowBytes);
    var random = new Random(windowBytes);
    for (int step = 0; step < 300; step++) {
      rig.log.room = true;
      rig.log.applies = random.nextBoolean();
      rig.log.syncs = false;
      send(random.nextInt(sent.length), random.nextInt(20 + (windowBytes >> 12)));
      rig.log.syncThrough(rig.log.length());
      rig.log.room = random.nextInt(3) > 0;
      rig.log.syncs = random.nextInt(8) == 0;
      rig.passMillis(random.nextInt(10) == 0 ? 1500 : 20);
      if (random.nextInt(60) == 0) {
        rig.takeOver(rig.owner() == rig.a ? rig.b : rig.a);
      }
    }
    rig.log.room = true;
    rig.log.syncs = true;
    rig.log.applies = true;
    rig.passMillis(30_000);

    assertAllInOrder();
  }

  private void start(int windowBytes) {
    rig = new Rig(Rig.limits(windowBytes, Limits.DEFAULTS.nodeCacheBytes()), Rig.SERVICE);
    rig.onLine = handled::add;
  }

  private boolean isServedBesideSlow(int receivers) {
    return isServedBesideSlow(receivers, Duration.ofMillis(2));
  }

  /** Each receiver gets a turn in each round, and a neighbour's message has ten seconds. */
  private boolean isServedBesideSlow(int receivers, Duration turn) {
    start(4 << 20);
    rig.engine().messages().hold();
    for (int i = 0; i < 40; i++) {
      // Each batch begins with the first receiver, unless there are too many for one.
      int first = receivers > 1000 ? 1000 * i : 0;
      IntStream batch = IntStream.range(first, first + 1000);
      rig.turn("x", x -> batch.forEach(n -> x.notes.send("slow" + n % receivers, "")));
    }
    send(0, 1);
    rig.delaysWork = workers::add;
    rig.onLine = rig.onLine.andThen(_ -> rig.standStill(turn));
    rig.engine().messages().resume();

    for (long end = rig.nanos() + Duration.ofSeconds(10).toNanos(); rig.nanos() < end; ) {
      List<Runnable> round = List.copyOf(workers);
      workers.clear();
      round.forEach(Runnable::run);
      rig.passMillis(10);
    }

    return handled.contains("0:0");
  }

  private void letWorkersCatchUp() {
    rig.delaysWork = _ -> false;
    workers.forEach(Runnable::run);
    rig.passMillis(30_000);
  }

  private Runnable block(String id) {
    rig.a.submit(rig.get(id, _ -> ""));
    return rig.stallWorker();
  }

  private void sendToBlockedStrangers(int from, int to) {
    for (int i = from; i < to; i++) {
      String stranger = "stranger" + i;
      var _ = block(stranger);
      rig.turn("x", x -> x.notes.send(stranger, "never".repeat(100)));
      rig.passMillis(100);
    }
  }

  private void send(int receiver, int count) {
    int first = sent[receiver];
    sent[receiver] += count;
    rig.turn(
        "s" + receiver,
        it ->
            IntStream.range(first, first + count)
                .forEach(i -> it.notes.send("r" + receiver, receiver + ":" + i)));
  }

  private void assertAllInOrder() {
    for (int receiver = 0; receiver < sent.length; receiver++) {
      String prefix = receiver + ":";
      assertThat(rig.diary("r" + receiver))
          .isEqualTo(IntStream.range(0, sent[receiver]).mapToObj(i -> prefix + i).toList());
    }
    assertThat(rig.store.countMessages()).isZero();
  }
}
