package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Reply;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Rig.Answer;
import dev.holdfast.runtime.rig.Thing;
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
  void turnsThatRunBackToBackShareOneEntryAndOneThatThrowsLeavesNoTraceInIt() {
    rig.log.syncs = false;
    Answer first = rig.a.submit(rig.post("x", thing -> thing.count.next()));
    Answer failed =
        rig.a.submit(rig.post("x", thing -> Math.addExact(thing.count.next(), Long.MAX_VALUE)));
    Answer last = rig.a.submit(rig.post("x", thing -> thing.count.next()));
    rig.settle();
    assertThat(rig.log.length()).isOne();
    assertThat(List.of(first.status, failed.status, last.status)).containsOnly(0);

    rig.log.syncs = true;
    rig.settle();
    rig.takeOver(rig.b);
    assertThat(List.of(first.body, failed.status, last.body)).containsExactly("1", 500, "2");
    assertThat(rig.b.send(rig.get("x", thing -> thing.count.get())).body).isEqualTo("2");
  }

  @Test
  void aReadInABatchThatWritesStillWaitsForItsRound() {
    rig.log.confirms = false;
    rig.a.submit(rig.post("x", thing -> thing.count.next()));
    Answer read = rig.a.send(rig.get("x", thing -> thing.count.get()));
    assertThat(read.status).isZero();

    rig.log.confirmRoundsSoFar();
    assertThat(read.body).isEqualTo("1");
  }

  @Test
  void aReplyDoesNotWaitForALaterTurnOfItsBatchThatIsStuck() {
    Answer first = rig.a.submit(rig.post("x", thing -> thing.count.next()));
    Answer stuck =
        rig.a.send(
            rig.post(
                "x",
                thing -> {
                  thing.count.add(10);
                  rig.passMillis(10); // The loop goes on while this turn does not.
                  return first.body;
                }));

    assertThat(stuck.body).as("what the first client had by then").isEqualTo("\"1\"");
  }

  @Test
  void aTurnThatWouldOverfillTheEntryGetsOneOfItsOwn() {
    Answer small = rig.a.submit(rig.post("x", thing -> put(thing, 200 << 10)));
    Answer large = rig.a.send(rig.post("x", thing -> put(thing, (4 << 20) - (100 << 10))));

    assertThat(List.of(small.status, large.status)).containsOnly(200);
    assertThat(rig.log.length()).isEqualTo(2);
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

  private static long put(Thing thing, int bytes) {
    thing.items.put(thing.count.next(), "x".repeat(bytes));
    return thing.count.get();
  }
}
