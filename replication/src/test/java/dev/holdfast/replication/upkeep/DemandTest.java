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
    assertThat(demand.takeReport(SECOND / 5, 20)).containsExactly(new ShardLoad(7, 65));
  }

  @Test
  void aShardThatIsAsBusyAsBeforeWaitsForTheRound() {
    demand.add(Map.of(7, 1_000L));
    demand.takeReport(SECOND, 4);
    demand.add(Map.of(7, 130L));

    assertThat(demand.hasSurged(SECOND + SECOND / 10, 4)).isFalse();
  }

  @Test
  void onlyTheBusiestShardsAreReported() {
    for (int shard = 0; shard < 100; shard++) {
      demand.add(Map.of(shard, 10L + shard));
    }

    assertThat(demand.takeReport(SECOND, 1)).hasSize(8).startsWith(new ShardLoad(99, 109));
  }
}
