package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.node.shard.RestoreRegistry;
import dev.holdfast.runtime.state.Origin;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new owner must be sent a shard's backup from its start, so no mere preference makes one. */
class RestoringStoriesTest extends Stories {
  @ParameterizedTest(name = "they are being loaded: {0}")
  @ValueSource(booleans = {false, true})
  void theBalancerMovesOnlyShardsThatAreNotBeingLoaded(boolean areLoading) {
    givenSealedShards();
    c.kill();
    pass(seconds(3));
    restart(c);

    assertThat(doOwnersChange(areLoading)).isEqualTo(!areLoading);
  }

  @ParameterizedTest(name = "they are being loaded: {0}")
  @ValueSource(booleans = {false, true})
  void aStarvedNodeShedsOnlyThose(boolean areLoading) {
    givenSealedShards();
    a.node().orElseThrow().post(node -> node.replicator().setStarved(true));

    assertThat(doOwnersChange(areLoading)).isEqualTo(!areLoading);
  }

  private void givenSealedShards() {
    omniscient = false;
    shards = 12;
    givenMachines(3, 3, 0);
    world.cluster.requireRestore(new NothingRestored(), world.cluster.wallMillis());
    machines().forEach(Machine::start);
    pass(seconds(3));
  }

  private boolean doOwnersChange(boolean areLoading) {
    if (areLoading) {
      byte[] chunk = new Changes().toBytes();
      for (var process : world.cluster.nodes()) {
        process.post(node -> node.shards().sealed().values().forEach(it -> it.load(0, chunk)));
      }
    }
    List<Long> before = epochs();
    pass(4 * settings.repairGraceNanos());
    return !epochs().equals(before);
  }

  private List<Long> epochs() {
    return world.cluster.coordinator().records().stream().map(ShardMetadata::epoch).toList();
  }

  private static final class NothingRestored implements RestoreRegistry {
    @Override
    public String backup() {
      return "simulated";
    }

    @Override
    public void save(int shard, Origin origin) {
      throw new AssertionError("shard " + shard + " has opened");
    }

    @Override
    public void find(int shard, Consumer<Optional<Origin>> done) {
      done.accept(Optional.empty());
    }
  }
}
