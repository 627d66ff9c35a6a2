package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuotaTest {
  private final Quota node = new Quota(1000);

  @Test
  void shardsThatNeverGiveBackLeaveRoomForTheOthers() {
    for (int shard = 0; shard < 3; shard++) {
      Quota stuck = node.part();
      while (stuck.hasRoom(0)) {
        stuck.add(1);
      }
      assertThat(stuck.isSpent()).isTrue();
    }

    assertThat(node.part().hasRoom(0)).isTrue();
  }

  @Test
  void workersOfEveryShardSeeAtOnceThatTheNodeIsFull() {
    Quota quiet = node.part();
    Quota greedy = node.part();

    greedy.add(1000);
    assertThat(quiet.isSpent()).isTrue();

    greedy.add(-1000);
    assertThat(quiet.isSpent()).isFalse();
  }
}
