package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.core.Dice;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Among nodes of different sizes, and beside hot shards, every record comes to rest. */
class RestingBalancerStoriesTest extends Stories {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void noOwnerChangesOnceTheShardsHaveSettled(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    dice = new Dice(seed);
    int nodes = 3 + random.nextInt(3);
    shards = 12 * nodes;
    givenMachines(nodes, 3, 0);
    for (Machine machine : machines()) {
      world.cluster.coordinator().setCapacity(machine.id(), 2 << random.nextInt(3));
      machine.start();
    }
    givenTheShow();
    for (int left = 1 + random.nextInt(2); left > 0; left--) {
      int shard = random.nextInt(shards);
      long rate = 2_000L + random.nextInt(8_000);
      a.node().orElseThrow().post(node -> node.replicator().expect(shard, rate, seconds(3_600)));
    }
    pass(2 * settings.repairGraceNanos());
    List<Long> settled = versions();

    pass(settings.repairGraceNanos() / 2);

    assertThat(versions()).isEqualTo(settled);
    itEndsWell();
  }

  private List<Long> versions() {
    return IntStream.range(0, shards)
        .mapToObj(shard -> world.cluster.coordinator().record(shard).version())
        .toList();
  }
}
