package dev.holdfast.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BudgetTest {
  private final Budget node = new Budget(1000);

  @Test
  void shardsThatNeverGiveBackLeaveRoomForTheOthers() {
    assertThat(fill(node.shareForShard(), 1)).isEqualTo(750);
    assertThat(fill(node.shareForShard(), 1)).isEqualTo(187);
    assertThat(fill(node.shareForShard(), 1)).isEqualTo(47);

    assertThat(node.shareForShard().share().fits(5)).isTrue();
  }

  @Test
  void anObjectTakesNoMoreThanItLeavesToItsShard() {
    Budget shard = node.shareForShard();

    assertThat(fill(shard.share(), 1)).isEqualTo(375);
    assertThat(fill(shard.share(), 1)).isEqualTo(187);
  }

  @Test
  void largeRequestsOfAnyNumberOfObjectsLeaveRoomForSmallOnes() {
    Budget shard = node.shareForShard();
    for (int object = 0; object < 100; object++) {
      fill(shard.share(), 100);
    }

    assertThat(shard.share().fits(100)).isFalse();
    assertThat(shard.share().fits(50)).isTrue();
  }

  @Test
  void whatIsLargerThanAnyShareIsTakenOnlyAlone() {
    Budget object = node.shareForShard().share();
    assertThat(object.fits(900)).isTrue();

    node.shareForShard().add(1);
    assertThat(object.fits(900)).isFalse();
  }

  @Test
  void workersOfEveryShardSeeAtOnceThatTheNodeIsFull() {
    Budget quiet = node.shareForShard().share();
    Budget greedy = node.shareForShard().share();

    greedy.add(1010);
    assertThat(quiet.fits(0)).isFalse();

    greedy.set(0);
    assertThat(quiet.fits(0)).isTrue();
  }

  private static long fill(Budget holder, int step) {
    while (holder.fits(step)) {
      holder.add(step);
    }
    return holder.bytes();
  }
}
