package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnRateTest {
  private static final long MICROS = 1_000;

  private final TurnRate rate = new TurnRate(0);
  private long nowNanos;

  @Test
  void aShortBurstIsNotARate() {
    run(100, 5 * MICROS);

    assertThat(rate.perSecond()).isZero();
  }

  @Test
  void itFollowsAnObjectThatHeatsUpAndCoolsDown() {
    run(1, 3_600_000_000L * MICROS);
    run(1_000, 50 * MICROS);
    assertThat(rate.perSecond()).isEqualTo(20_000);

    run(1, 100_000 * MICROS);
    assertThat(rate.perSecond()).isEqualTo(10);
  }

  private void run(int turns, long gapNanos) {
    for (int i = 0; i < turns; i++) {
      nowNanos += gapNanos;
      rate.count(nowNanos);
    }
  }
}
