package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Reply;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputGateTest {
  private final Rig rig = new Rig();

  @Test
  void aReplyWaitsForItsOwnWriteAndNotForLaterOnes() {
    rig.log.syncs = false;
    Answer first = rig.a.send(rig.post("x", thing -> thing.count.next()));
    Answer second = rig.a.send(rig.post("x", thing -> thing.count.next()));
    assertThat(rig.log.length()).as("the object did not wait").isEqualTo(2);
    assertThat(first.status).isZero();

    rig.log.syncThrough(1);

    assertThat(first.body).isEqualTo("1");
    assertThat(second.status).isZero();
  }

  @Test
  void aRefusalWaitsForTheWriteThatCausedIt() {
    rig.log.syncs = false;
    rig.turn("x", thing -> thing.label.set("taken"));
    Answer refusal = rig.a.send(rig.post("x", _ -> Reply.problem(409, "taken", "It is taken.")));
    assertThat(refusal.status).isZero();

    rig.log.syncThrough(1);

    assertThat(refusal.status).isEqualTo(409);
  }

  @Test
  void aReadWaitsForARoundThatBeganAfterItArrived() {
    rig.a.send(rig.get("x", _ -> "an earlier read, whose round is confirmed"));
    rig.log.confirms = false;
    Answer read = rig.a.send(rig.get("x", thing -> thing.count.get()));
    rig.turn("y", thing -> thing.count.next());
    assertThat(read.status).isZero();

    rig.log.confirmRoundsSoFar();

    assertThat(read.body).isEqualTo("0");
  }

  @Test
  void outputsLeaveInTheOrderOfTheirTurns() {
    rig.log.confirms = false;
    rig.a.send(rig.get("x", thing -> thing.count.get()));
    Answer write = rig.turn("x", thing -> thing.count.next());
    assertThat(write.status).isZero();

    rig.log.confirmRoundsSoFar();

    assertThat(write.status).isEqualTo(200);
  }

  @Test
  void oneObjectDoesNotWaitForTheWritesOfAnother() {
    rig.log.syncs = false;
    rig.turn("x", thing -> thing.count.next());

    assertThat(rig.a.send(rig.get("y", thing -> thing.count.get())).status).isEqualTo(200);
  }

  @Test
  void aFencedGateReleasesNothingAndItsObjectsAreForgotten() {
    rig.log.syncs = false;
    Answer write = rig.turn("x", thing -> thing.calls.post("/", "charge"));
    Answer queued = rig.a.submit(rig.post("x", thing -> thing.count.next()));

    rig.log.fence();
    rig.passMillis(10_100);

    assertThat(List.of(write.status, queued.status)).containsOnly(503);
    assertThat(rig.calls).isEmpty();
    assertThat(rig.a.shards.stats().objects()).isZero();
    assertThat(rig.a.shards.stats().cachedBytes()).isZero();
    assertThat(rig.a.shards.stats().waitingBytes()).isZero();
  }
}
