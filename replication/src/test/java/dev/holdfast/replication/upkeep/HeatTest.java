package dev.holdfast.replication.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.message.Message.ShardLoad;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HeatTest {
  private final Heat heat = new Heat();

  @Test
  void anOwnerThatGetsLittleDoneDoesNotOverruleWhatIsExpected() {
    heat.expect(7, 40_000, 100);
    heat.onAnnounced(new NodeId("told"), heat.expected(0), 5);
    heat.onDemand(new NodeId("owner"), List.of(new ShardLoad(7, 1_000)), 6);

    assertThat(heat.weights(4)).isEqualTo(Map.of(7, Weights.of(40_000)));
    assertThat(heat.weights(5)).isEqualTo(Map.of(7, Weights.of(1_000)));
    assertThat(heat.weights(6)).isEmpty();
  }

  @Test
  void whatEntersAtManyNodesAddsUpAndWhatTwoExpectDoesNot() {
    for (int node = 0; node < 300; node++) {
      heat.onDemand(new NodeId("n" + node), List.of(new ShardLoad(7, 30)), 5);
      heat.onDemand(new NodeId("n" + node), List.of(new ShardLoad(7, 70)), 5);
      heat.onAnnounced(new NodeId("n" + node), List.of(new ShardLoad(8, 1_000)), 5);
    }

    assertThat(heat.weights(0)).isEqualTo(Map.of(7, Weights.of(21_000), 8, Weights.of(1_000)));
  }

  @Test
  void anExpectationEndsAtItsTimeOrWhenItIsTakenBack() {
    heat.expect(7, 40_000, 100);
    heat.expect(8, 40_000, 200);
    heat.expect(9, 40_000, 200);
    heat.expect(9, 0, 200);

    assertThat(heat.expected(100)).containsExactly(new ShardLoad(8, 40_000));
  }
}
