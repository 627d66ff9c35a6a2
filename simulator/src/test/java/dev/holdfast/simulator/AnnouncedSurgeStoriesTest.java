package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.simulator.world.Machine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An operator tells one node to expect a surge at a shard that a small node owns. */
class AnnouncedSurgeStoriesTest extends Stories {
  @Test
  void theShardMovesToTheLargestNode() {
    int shard = announce();

    assertThatTheLargestComesToOwn(shard);
  }

  @Test
  @KnownBug("limits-of-the-tools")
  void soItDoesIfTheNodeThatWasToldRestarts() {
    int shard = announce();
    restart(a);

    assertThatTheLargestComesToOwn(shard);
  }

  private int announce() {
    shards = 12;
    givenMachines(3, 3, 0);
    for (Machine machine : machines()) {
      world.cluster.coordinator().setCapacity(machine.id(), machine.equals(c) ? 8 : 2);
      machine.start();
    }
    givenTheShow();
    pass(2 * settings.repairGraceNanos());
    int shard =
        IntStream.range(0, shards)
            .filter(it -> ownerOf(it).equals(b.id()))
            .findFirst()
            .orElseThrow();
    a.node().orElseThrow().post(node -> node.replicator().expect(shard, 40_000, seconds(36_000)));
    pass(seconds(1) / 100);
    return shard;
  }

  private void assertThatTheLargestComesToOwn(int shard) {
    pass(2 * settings.repairGraceNanos());
    assertThat(ownerOf(shard)).isEqualTo(c.id());
  }

  private NodeId ownerOf(int shard) {
    return requireNonNull(world.cluster.coordinator().record(shard).owner()).node();
  }
}
