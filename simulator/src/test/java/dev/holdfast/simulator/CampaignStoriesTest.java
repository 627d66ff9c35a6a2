package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node has lost the owners of far more shards than the two that it may campaign for at once. */
class CampaignStoriesTest extends Stories {
  private static final int CAMPAIGNS = 2;

  @BeforeEach
  void haveManyShards() {
    shards = 120;
    settings = Tuning.with(settings, "batchBytes", CAMPAIGNS << 10);
  }

  @Test
  void whatItSendsWhileNoClaimSucceedsDoesNotGrowWithThem() {
    givenNodes(3, 3, 0);
    loseCoordinator(b, c);
    a.kill();
    pass(seconds(1));
    List<Frame> preVotes = overhear(any(Message.PreVote.class).and(from(b)).and(to(c)));

    pass(10 * settings.retryNanos());

    assertThat(preVotes).as("its own, and its answers").hasSizeBetween(1, 2 * CAMPAIGNS * 11);
    heal();
    await(() -> IntStream.range(0, shards).allMatch(this::isServed));
    itEndsWell();
  }

  @Test
  void shardsWithNoMajorityKeepNoOthersShut() {
    givenNodes(5, 3, 0);
    List<NodeId> dead = List.of(a.id(), b.id());
    List<Integer> viable =
        world.cluster.coordinator().records().stream()
            .filter(record -> !record.electors().containsAll(dead))
            .map(ShardMetadata::shard)
            .toList();
    assertThat(viable).hasSizeLessThan(shards - 4 * CAMPAIGNS);

    a.kill();
    b.kill();
    pass(seconds(3));

    assertThat(viable).allMatch(this::isServed);
    itEndsWell();
  }

  private boolean isServed(int shard) {
    return world.cluster.service(shard).isPresent();
  }
}
