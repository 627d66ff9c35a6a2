package dev.holdfast.replication.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class WeightsTest {
  private final Weights weights = new Weights();

  @Test
  void aBurstOfTwoRoundsChangesNothing() {
    assertThat(after(1, 1, 1, 80, 80)).isEqualTo(1);
  }

  @Test
  void aRateThatWaversKeepsItsWeight() {
    assertThat(after(80, 240, 90)).isEqualTo(80);
    for (int round = 0; round < 30; round++) {
      assertThat(after(60 + round * 7 % 50)).isEqualTo(80);
    }
  }

  @Test
  void aWeightOutlastsALullButNotTheEndOfTheSale() {
    assertThat(after(80, 80, 80, 1, 1, 1, 1, 1, 1, 1, 1, 1)).isEqualTo(80);
    assertThat(after(1)).isEqualTo(1);
  }

  private int after(int... rounds) {
    for (int weight : rounds) {
      weights.onRound(weight == 1 ? Map.of() : Map.of(7, weight));
    }
    return weights.steady().getOrDefault(7, 1);
  }
}
