package dev.holdfast.runtime.object.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.TurnTask;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Thing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An object that is evicted is no longer counted, so no task in the workers' queue may hold it. */
class EvictionTest {
  private final Rig rig = new Rig(Rig.limits(Limits.DEFAULTS.windowBytes(), 1), Rig.SERVICE);
  private final List<Runnable> queued = new ArrayList<>();

  @Test
  void anObjectWhoseLastTurnWasSlowDoesNotWaitForAWorker() {
    assertNothingHoldsTheObjectAfter(_ -> rig.standStill(Duration.ofMillis(3)));
  }

  @Test
  void norDoesOneWhoseLastResultWasLarge() {
    assertNothingHoldsTheObjectAfter(thing -> thing.label.set("a".repeat(3 << 20)));
  }

  @Test
  void norOneWhoseOtherRequestsWereRefusedAsOverdueDuringItsLastTurn() {
    var waiting = new ArrayList<Rig.Answer>();
    rig.turn(
        "x",
        _ -> {
          waiting.add(rig.a.submit(rig.post("x", _ -> "never")));
          rig.passMillis(15_000);
          rig.stallsWorker = task -> task instanceof TurnTask && queued.add(task);
        });
    rig.passMillis(20);

    assertThat(waiting.getFirst().status).isGreaterThanOrEqualTo(429);
    assertThat(rig.a.shards.stats().objects()).isZero();
    assertThat(queued).isEmpty();
  }

  @Test
  void oneWhoseOverdueRequestsWaitForAWorkerIsStillCounted() {
    rig.stallsWorker = task -> task instanceof TurnTask && queued.add(task);
    rig.turn("x", _ -> {});
    rig.passMillis(60_000);

    assertThat(queued).hasSize(1);
    assertThat(rig.a.shards.stats().objects()).isOne();
  }

  private void assertNothingHoldsTheObjectAfter(Consumer<Thing> turn) {
    Consumer<Thing> occupyWorkers =
        _ -> rig.stallsWorker = task -> task instanceof TurnTask && queued.add(task);

    assertThat(rig.turn("x", turn.andThen(occupyWorkers)).status).isEqualTo(200);
    rig.passMillis(20);

    assertThat(rig.a.shards.stats().objects()).isZero();
    assertThat(queued).isEmpty();
  }
}
