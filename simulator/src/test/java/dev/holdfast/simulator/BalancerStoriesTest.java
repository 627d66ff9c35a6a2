package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Time.millis;
import static dev.holdfast.simulator.core.Time.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.simulator.users.BoxOffice;
import dev.holdfast.simulator.users.Provider;
import dev.holdfast.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With no fault, the balancer clears a hot shard's node once, and then leaves everything alone. */
class BalancerStoriesTest extends Stories {
  private static final long ROUND = millis(100);

  /** With their payments, 6,000 writes a second. */
  private static final int HOLDS_PER_ROUND = 300;

  private BoxOffice hot;
  private Machine seller;
  private long changesAtStart;
  private int seats;

  @BeforeEach
  void givenNineShardsAndQuickRounds() {
    omniscient = false;
    shards = 9;
    settings = settings.withRepair(30 * ROUND, settings.repairBytesPerSecond());
    givenReplicas(3);
    hot = world.addShow("hot", 20_000, 0, 3_600_000);
    answer(hot.create(() -> {}).persist());
    pass(20 * ROUND);
    seller = ownerOfHotShow();
    changesAtStart = ownerChanges();
    assertThat(ownedBy(seller)).isEqualTo(3);
  }

  @Test
  void aShardIsHotByItsTurnsHoweverFewBatchesTheyMake() {
    rush(6);
    assertThat(ownerOfHotShow()).isSameAs(seller);
    assertThat(ownedBy(seller)).isOne();
  }

  @Test
  void theNeighboursStayAwayThroughLullsAndReturnWhenTheSaleIsOver() {
    for (int i = 0; i < 4; i++) {
      rush(5);
      pass(20 * ROUND);
    }
    assertThat(ownerChanges() - changesAtStart).isEqualTo(2);
    pass(seconds(30));
    assertThat(ownedBy(seller)).isGreaterThan(1);
  }

  @Test
  void oneBusyRoundMovesNothing() {
    rush(1);
    pass(20 * ROUND);
    assertThat(ownerChanges()).isEqualTo(changesAtStart);
  }

  private void rush(int rounds) {
    for (int round = 0; round < rounds; round++) {
      for (int i = 0; i < HOLDS_PER_ROUND; i++) {
        hot.hold(Provider.APPROVED + seats, List.of(seats++), null, true).sendTo(seller);
      }
      pass(ROUND);
    }
  }

  private Machine ownerOfHotShow() {
    return world.cluster.claimantOf(world.cluster.shardOf(hot.show().address())).orElseThrow();
  }
}
