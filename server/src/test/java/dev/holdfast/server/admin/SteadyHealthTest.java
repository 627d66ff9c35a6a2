package dev.holdfast.server.admin;

import static dev.holdfast.server.admin.Condition.CATCHING_UP;
import static dev.holdfast.server.admin.Condition.CHANGING_OWNER;
import static dev.holdfast.server.admin.Condition.NODE_DOWN;
import static dev.holdfast.server.admin.Condition.WAITING_FOR_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.admin.ShardHealth.Diagnosis;
import java.util.List;
import org.junit.jupiter.api.Test;

class SteadyHealthTest {
  @Test
  void oneHandoverAfterAnotherIsNoTrouble() {
    var steady = new SteadyHealth(census(CHANGING_OWNER, 0, 1));
    steady.add(census(CATCHING_UP, 1));
    assertThat(steady.isInDoubt()).isTrue();

    steady.add(census(CHANGING_OWNER, 2));

    assertThat(steady.isInDoubt()).isFalse();
    assertThat(steady.health())
        .isEqualTo(new ClusterHealth(List.of(), true, 4, 0, 0, List.of(), List.of(), List.of()));
  }

  @Test
  void aShardThatWasNeverFoundWholeIsShut() {
    var steady = new SteadyHealth(census(NODE_DOWN, 0));
    steady.add(census(CHANGING_OWNER, 0, 1));

    assertThat(steady.health()).isEqualTo(census(CHANGING_OWNER, 0));
  }

  @Test
  void norIsAShardWholeBecauseNothingWasKnownOfIt() {
    var steady =
        new SteadyHealth(
            new ClusterHealth(List.of(), true, 4, 1, 1, List.of(), List.of(), List.of()));
    steady.add(census(CHANGING_OWNER, 0));

    assertThat(steady.health()).isEqualTo(census(CHANGING_OWNER, 0));
  }

  @Test
  void anyOtherTroubleCountsAtOnce() {
    var steady = new SteadyHealth(census(CHANGING_OWNER, 0));
    steady.add(census(WAITING_FOR_NODES, 1));

    assertThat(steady.isInDoubt()).isFalse();
    assertThat(steady.health()).isEqualTo(census(WAITING_FOR_NODES, 1));
  }

  private static ClusterHealth census(Condition condition, Integer... shards) {
    var trouble = ClusterHealth.describe(new Diagnosis(condition, List.of()), List.of(shards));
    int shut = condition.shut ? shards.length : 0;
    return new ClusterHealth(
        List.of(), true, 4, shards.length, shut, List.of(trouble), List.of(), List.of());
  }
}
