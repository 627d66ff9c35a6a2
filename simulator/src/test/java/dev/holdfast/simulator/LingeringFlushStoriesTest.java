package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.world.FakeNetwork.Cut;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A flush that outlasts its disk's slow spell is a fault of its own, though an idle node hides it.
 */
class LingeringFlushStoriesTest extends Stories {
  @Test
  void aShardWithOneVoterStalledAndTheOtherCutOffWaitsAndLosesNothing() {
    settings = Tuning.with(settings, "checkpointBytes", 4096L);
    givenReplicas(3);
    c.drive().stallTables();
    List<String> holds = IntStream.range(0, 100).mapToObj(seat -> hold(a, seat)).toList();
    pass(seconds(10));
    cutBetweenAAndB();
    assertUnanswered(ask(a, 100), ask(b, 101), ask(c, 102));

    c.drive().carryOn();
    pass(seconds(5));

    hold(b, 103);
    assertThat(holder(b, 99)).isEqualTo(holds.getLast());
    itEndsWell();
  }

  @Test
  void aTrialWaitsForAFlushThatBeganOnASlowDisk() {
    settings = Tuning.with(settings, "checkpointBytes", 4096L);
    givenReplicas(3);
    pass(seconds(1));
    c.drive().slowDown(2);
    c.drive().slowTables(seconds(30)); // As when the dice make a slow flush ten times longer still.
    // No more than start the flush: a log that grew far past it would stop c, which would show.
    int seat = 0;
    while (seat < 20 && !c.drive().hasSlowedJob()) {
      hold(a, seat++);
      pass(seconds(1));
    }
    c.drive().slowDown(1);
    c.drive().slowTables(0);
    pass(seconds(7));
    assertThat(c.drive().hasSlowedJob()).as("the flush lingers").isTrue();
    assertThat(world.cluster.isAtFullStrength()).as("the cluster looks sound").isTrue();

    new Trials(world, new Dice(1)).awaitSoundCluster();
    cutBetweenAAndB();

    while (seat < 120) {
      hold(a, seat++);
    }
    itEndsWell();
  }

  private void cutBetweenAAndB() {
    world.cluster.network().cut(a.id(), b.id(), Cut.DROPS);
    world.cluster.network().cut(b.id(), a.id(), Cut.DROPS);
  }
}
