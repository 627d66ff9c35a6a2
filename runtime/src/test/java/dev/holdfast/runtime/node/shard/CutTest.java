package dev.holdfast.runtime.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import org.junit.jupiter.api.Test;

class CutTest {
  private final Rig rig = new Rig();

  @Test
  void aHeldOutboxSendsNothingWhileTurnsGoOn() {
    Cut cut = rig.a.shards.cut();
    assertThat(rig.turn("x", thing -> thing.notes.send("y", "hello")).status).isEqualTo(200);
    rig.passMillis(100);
    assertThat(rig.diary("y")).isEmpty();

    cut.resume();
    cut.resume();
    rig.passMillis(20);
    assertThat(rig.diary("y")).containsExactly("hello");
  }

  @Test
  void aHeldOutboxForgetsNothingThatIsAcceptedMeanwhile() {
    rig.log.syncs = false;
    rig.turn("x", thing -> thing.notes.send("y", "hello"));
    rig.log.syncThrough(1);
    rig.settle();

    Cut cut = rig.a.shards.cut();
    rig.log.syncs = true;
    rig.passMillis(100);
    assertThat(rig.diary("y")).containsExactly("hello");
    assertThat(rig.store.countMessages()).isOne();

    cut.resume();
    rig.passMillis(20);
    assertThat(rig.store.countMessages()).isZero();
  }

  @Test
  void itWaitsForTheStoreToHaveWhatIsCommitted() {
    rig.log.applies = false;
    rig.turn("x", thing -> thing.count.next());
    Cut cut = rig.a.shards.cut();
    cut.settle();
    assertThat(cut.isSettled()).isFalse();

    rig.log.applies = true;
    rig.settle();
    assertThat(cut.isSettled()).isTrue();
  }

  @Test
  void anOwnerThatHasBeenDeposedCannotConfirmItsCut() {
    Cut cut = rig.a.shards.cut();
    rig.log.confirms = false;
    cut.confirm();
    rig.passMillis(100);
    assertThat(cut.isConfirmed()).isFalse();

    rig.takeOver(rig.b);
    assertThat(cut.isBroken()).isTrue();
  }
}
