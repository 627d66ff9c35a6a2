package dev.holdfast.replication.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.message.Message.ShardLoad;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DemandTest {
  private static final long SECOND = 1_000_000_000;

  private final Demand demand = new Demand();

  @Test
  void oneNodeOfThreeHundredNoticesASaleInAFifthOfASecond() {
    demand.add(Map.of(7, 13L, 8, 2L));

    assertThat(demand.hasSurged(SECOND / 5, 4)).isTrue();
    assertThat(demand.takeReport(SECOND / 5, 20, 80)).containsExactly(new ShardLoad(7, 65));
  }

  @Test
  void aShardThatIsAsBusyAsBeforeWaitsForTheRound() {
    demand.add(Map.of(7, 1_000L));
    demand.takeReport(SECOND, 4, 16);
    demand.add(Map.of(7, 130L));

    assertThat(demand.hasSurged(SECOND + SECOND / 10, 4)).isFalse();
  }

  @Test
  void onlyTheBusiestShardsAreReported() {
    for (int shard = 0; shard < 100; shard++) {
      demand.add(Map.of(shard, 10L + shard));
    }

    assertThat(demand.takeReport(SECOND, 1, 1_000)).hasSize(8).startsWith(new ShardLoad(99, 109));
  }

  @Test
  void aHotShardIsReportedBesideEightHotterOnes() {
    for (int shard = 0; shard < 20; shard++) {
      demand.add(Map.of(shard, shard < 8 ? 20_000L : shard < 10 ? 10_000L : 300L));
    }

    assertThat(demand.takeReport(SECOND, 250, 1_000))
        .hasSize(10)
        .endsWith(new ShardLoad(8, 10_000), new ShardLoad(9, 10_000));
  }

  @Test
  void aReportIsBoundedThoughEveryShardIsHot() {
    for (int shard = 0; shard < 1_000; shard++) {
      demand.add(Map.of(shard, 5_000L));
    }

    assertThat(demand.takeReport(SECOND, 250, 1_000)).hasSize(64);
  }
}
