package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final Rig rig = new Rig(Rig.TINY_WINDOWS, Rig.SERVICE);

  @Test
  void aRequestIsRefusedUnrunWhileTheLogIsFull() {
    rig.log.room = false;
    assertThat(rig.turn("x", thing -> thing.count.next()).status).isEqualTo(429);

    rig.log.room = true;
    assertThat(rig.a.send(rig.post("x", thing -> thing.count.next())).body).isEqualTo("1");
  }

  @Test
  void aBlockedObjectShedsItsOwnRequestsAndNoOthers() {
    Answer blocked = rig.a.submit(rig.post("x", thing -> thing.count.next()));
    Runnable worker = rig.stallWorker();
    rig.passMillis(500);
    Answer patient = rig.turn("x", thing -> thing.count.next());
    rig.passMillis(600);
    assertThat(rig.a.shards.hasCrowd()).isFalse();

    assertThat(rig.turn("x", thing -> thing.count.next()).status).isEqualTo(429);
    assertThat(rig.turn("y", thing -> thing.count.next()).status).isEqualTo(200);

    worker.run();
    rig.settle();
    assertThat(List.of(blocked.status, patient.status)).containsOnly(200);
    assertThat(rig.a.send(rig.get("x", thing -> thing.count.get())).body).isEqualTo("2");
    assertThat(rig.a.shards.hasCrowd()).isTrue();
    rig.passMillis(5000);
    assertThat(rig.a.shards.hasCrowd()).isFalse();
  }

  @Test
  void aRelaysProbeIsNeitherShedNorQueuedWithACrowd() {
    Answer blocked = rig.a.submit(rig.post("x", thing -> thing.count.next()));
    Runnable worker = rig.stallWorker();
    rig.passMillis(500);
    ObjectRequest write = rig.post("x", thing -> thing.count.next());
    rig.b.send(write);
    rig.passMillis(600);
    for (int i = 0; i < 100; i++) {
      assertThat(rig.b.send(write).status).isEqualTo(429);
    }

    Answer probe =
        rig.b.send(
            new ObjectRequest(
                write.object(), ObjectRequest.PROBE, "none", new byte[0], null, false));
    worker.run();
    rig.settle();

    assertThat(blocked.status).isEqualTo(200);
    assertThat(probe.status).as("the object's own answer, as it has no such feed").isEqualTo(404);
  }

  @Test
  void aRefusalByTheLastOwnerTurnsNobodyAwayFromTheNext() {
    rig.log.room = false;
    assertThat(rig.b.send(rig.post("x", thing -> thing.count.next())).status).isEqualTo(429);
    rig.takeOver(rig.b);

    var answers =
        IntStream.range(0, 100).mapToObj(_ -> rig.b.submit(rig.get("x", _ -> ""))).toList();
    rig.settle();

    assertThat(answers).allMatch(answer -> answer.status == 200);
  }

  @Test
  void aShutGateHoldsABoundedAmountForEachObjectAndForTheNode() {
    rig.log.confirms = false;
    String large = "x".repeat(100_000);
    for (int crowd = 0; crowd < 4; crowd++) {
      Answer last = null;
      for (int i = 0; i < 20; i++) {
        last = rig.a.send(rig.get("crowded" + crowd, _ -> large));
      }
      assertThat(last.status).isEqualTo(429);
    }

    assertThat(rig.a.shards.stats().waitingBytes()).isLessThan(3 << 20);
    assertThat(rig.turn("quiet", thing -> thing.count.next()).status).isEqualTo(200);
    rig.log.confirmRoundsSoFar();
    assertThat(rig.a.shards.stats().waitingBytes()).isZero();
  }

  @Test
  void largeRepliesOfManyObjectsThatWereAdmittedTogetherStayWithinTheNodesBound() {
    rig.log.confirms = false;
    String large = "x".repeat(100_000);

    var answers =
        IntStream.range(0, 500).mapToObj(n -> rig.a.submit(rig.get("o" + n, _ -> large))).toList();
    rig.settle();

    assertThat(rig.a.shards.stats().waitingBytes()).isLessThan(5 << 20);
    rig.log.confirmRoundsSoFar();
    rig.settle();
    assertThat(answers).extracting(answer -> answer.status).containsOnly(200, 429);
    assertThat(rig.turn("quiet", thing -> thing.count.next()).status).isEqualTo(200);
  }

  @Test
  void objectsThatWaitBehindShutGatesAreBoundedThoughNoneCanBeEvicted() {
    var small = new Rig(Rig.limits(16 << 10, 1 << 20), Rig.SERVICE);
    small.log.confirms = false;

    for (int n = 0; n < 5000; n++) {
      small.a.send(small.get("o" + n, _ -> ""));
    }

    assertThat(small.constructed).isBetween(500, 1500);
    small.log.confirmRoundsSoFar();
    assertThat(small.turn("new", thing -> thing.count.next()).status).isEqualTo(200);
  }

  @Test
  void timersOfManyObjectsWaitForRoomToLoadThemAndAllFireInTheEnd() {
    var small = new Rig(Rig.limits(4 << 20, 1 << 20), Rig.SERVICE);
    int objects = 3000;
    for (int n = 0; n < objects; n++) {
      small.turn("o" + n, thing -> thing.timers.set("t", Duration.ofSeconds(1)));
    }
    small.passMillis(100);
    small.log.syncs = false;
    var fired = new ArrayList<String>();
    small.onLine = fired::add;
    small.constructed = 0;

    small.passMillis(2000);

    assertThat(fired).hasSizeBetween(500, 1500);
    assertThat(small.constructed).isLessThanOrEqualTo(1500);
    assertThat(small.a.shards.stats().cachedBytes()).isBetween(3L << 20, 5L << 20);
    small.log.syncs = true;
    small.log.syncThrough(small.log.length());
    small.passMillis(2000);
    for (int n = 0; n < objects; n++) {
      assertThat(small.diary("o" + n)).hasSize(1);
    }
  }

  @Test
  void objectsWhoseWritesTheStoreLacksAreBoundedToo() {
    var small = new Rig(Rig.limits(16 << 10, 1 << 20), Rig.SERVICE);
    small.log.applies = false;

    for (int n = 0; n < 5000; n++) {
      small.turn("o" + n, thing -> thing.count.next());
    }

    assertThat(small.constructed).isBetween(500, 1500);
  }

  @Test
  void aShardWithNoOwnerHoldsABoundedNumberOfRequests() {
    rig.log.fence();
    ObjectRequest request = rig.get("x", _ -> "");

    var answers = IntStream.range(0, 10_000).mapToObj(_ -> rig.b.submit(request)).toList();

    assertThat(answers.getFirst().status).isZero();
    assertThat(answers.getLast().status).isEqualTo(429);
  }
}
