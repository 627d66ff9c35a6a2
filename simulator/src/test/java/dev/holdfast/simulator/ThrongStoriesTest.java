package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.seconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.message.Message;
import dev.holdfast.simulator.world.FakeNetwork.Frame;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Far more of a node's replicas have work than the 64 that it visits with each tick. */
class ThrongStoriesTest extends Stories {
  private static final int VISITS = 64;

  @BeforeEach
  void haveManyShards() {
    shards = 300;
    settings = Tuning.with(settings, "batchBytes", VISITS << 8);
    givenNodes(3, 3, 0);
    pass(seconds(2));
  }

  @Test
  void noTickServesThemAllAndNoneIsLeftOutOrTakenOver() {
    withhold(any(Message.Promise.class).and(from(c)));
    c.kill();
    c.wipeDisk();
    c.start();
    pass(seconds(3));
    List<Long> epochs = epochs();
    List<Frame> probes = overhear(any(Message.Fence.class).and(from(a)).and(to(c)));

    pass(seconds(2));

    assertThat(probes.stream().collect(groupingBy(Frame::sentAt, counting())).values())
        .allMatch(inOneTick -> inOneTick <= VISITS);
    assertThat(probes).as("several for each of its shards").hasSizeGreaterThan(shards);
    assertThat(epochs()).isEqualTo(epochs);
    itEndsWell();
  }

  @Test
  void allRestingOwnersStillMakeWayWhenTheirNodeGoesDeaf() {
    withhold(to(a));
    pass(seconds(4));

    assertThat(world.cluster.coordinator().records())
        .noneMatch(record -> record.owner().node().equals(a.id()));
    itEndsWell();
  }

  private List<Long> epochs() {
    return IntStream.range(0, shards)
        .mapToObj(world.cluster.coordinator()::record)
        .map(ShardMetadata::epoch)
        .toList();
  }
}
