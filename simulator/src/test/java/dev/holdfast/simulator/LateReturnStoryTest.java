package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.recovery.Trust;
import dev.holdfast.simulator.core.Moment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster like that of {@code holdfast check}, with a node that takes long to start. */
class LateReturnStoryTest extends Stories {
  @Test
  void aNodeWhoseReplicasWereAllReplacedGetsItsShareBackAndNoShardIsShortMeanwhile() {
    settings = Tuning.with(settings, "repairGraceNanos", seconds(8));
    shards = 80;
    givenNodes(5, 3, 0);
    int share = seatsOfE();
    e.kill();
    pass(seconds(39));
    assertThat(seatsOfE()).isZero();
    long movesBefore = moves();

    e.start();
    for (int step = 0; step < 1000; step++) {
      pass(millis(10));
      assertThat(records()).allMatch(this::hasThreeTrustedVoters);
    }

    assertThat(world.cluster.isAtFullStrength()).isTrue();
    assertThat(seatsOfE()).isBetween(share - 4, share);
    pass(seconds(20));
    assertThat(moves() - movesBefore).as("each move was needed").isEqualTo(seatsOfE());
    itEndsWell();
  }

  private boolean hasThreeTrustedVoters(ShardMetadata record) {
    return record.voters().stream()
            .flatMap(it -> world.cluster.machine(it.node()).status(record.shard()).stream())
            .filter(status -> status.trust() == Trust.TRUSTED)
            .count()
        == 3;
  }

  private int seatsOfE() {
    return (int) records().stream().filter(it -> it.voters().contains(e.replica())).count();
  }

  private long moves() {
    return world.story.countOf(Moment.CHANGE_SETTLED);
  }

  private List<ShardMetadata> records() {
    return IntStream.range(0, shards).mapToObj(world.cluster.coordinator()::record).toList();
  }
}
