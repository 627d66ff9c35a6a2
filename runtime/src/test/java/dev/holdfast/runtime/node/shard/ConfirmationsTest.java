package dev.holdfast.runtime.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.Rig;
import org.junit.jupiter.api.Test;

class ConfirmationsTest {
  private static final ObjectAddress X = new ObjectAddress("thing", "x");

  private final Rig rig = new Rig();
  private int confirmed;

  @Test
  void aSuspensionIsConfirmedOnceTheNextOwnerWouldFindIt() {
    expectConfirmationOnlyOnceSaved(() -> rig.engine().suspend(X, this::confirm));

    assertThat(statusOfARead()).isEqualTo(503);
  }

  @Test
  void soIsItsEnd() {
    rig.engine().suspend(X, () -> {});
    rig.settle();

    expectConfirmationOnlyOnceSaved(() -> rig.engine().resume(X, this::confirm));

    assertThat(statusOfARead()).isEqualTo(200);
  }

  @Test
  void andADrop() {
    rig.poison.add("bad");
    rig.turn("y", y -> y.notes.send("x", "bad"));
    rig.passMillis(3000);
    String event = rig.parked().getFirst().event();

    expectConfirmationOnlyOnceSaved(() -> rig.engine().drop(X, event, this::confirm));

    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void anOrderThatRepeatsAnUnsavedOneWaitsToo() {
    rig.engine().suspend(X, () -> {});
    rig.settle();

    expectConfirmationOnlyOnceSaved(() -> {
      rig.engine().resume(X, () -> {});
      rig.engine().resume(X, this::confirm);
    });

    assertThat(statusOfARead()).isEqualTo(200);
  }

  @Test
  void anOrderThatIsLostWithItsOwnerIsNeverConfirmed() {
    rig.log.syncs = false;
    rig.engine().suspend(X, this::confirm);
    rig.passMillis(100);

    rig.takeOver(rig.b);

    assertThat(statusOfARead()).isEqualTo(200);
    assertThat(confirmed).isZero();
  }

  private void expectConfirmationOnlyOnceSaved(Runnable order) {
    rig.log.syncs = false;
    order.run();
    rig.passMillis(1000);
    assertThat(confirmed).isZero();

    rig.log.syncs = true;
    rig.passMillis(100);
    assertThat(confirmed).isOne();
    rig.takeOver(rig.b);
  }

  private int statusOfARead() {
    Rig.Answer answer = rig.outsider.send(rig.get("x", _ -> "read"));
    rig.passMillis(1000);
    return answer.status;
  }

  private void confirm() {
    confirmed++;
  }
}
