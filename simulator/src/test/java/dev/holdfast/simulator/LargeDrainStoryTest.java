package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.Member;
import org.junit.jupiter.api.Test;

/** With so many shards, one survey of those that need a new voter serves several rounds. */
class LargeDrainStoryTest extends Stories {
  @Test
  void aDrainEndsThoughANodeDiesAndReturnsMeanwhile() {
    shards = 2048;
    omniscient = false;
    givenNodes(5, 3, 0);
    await(world.cluster::isAtFullStrength);
    String hold = hold(a, 14);

    world.cluster.coordinator().setState(e.id(), Member.State.DRAINING);
    pass(seconds(1));
    restart(d);

    await(() -> e.node().orElseThrow().replicator().replicaCount() == 0);
    assertThat(holder(a, 14)).isEqualTo(hold);
  }
}
