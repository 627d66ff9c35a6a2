package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpinTest {
  private static final long SHORT_NANOS = 100_000;
  private static final long LONG_NANOS = 2_000_000;

  private final Spin spin = new Spin();

  @Test
  void aTaskThatHasJustBecomeHotSpinsThroughAShortWaitOnly() {
    assertThat(spin.goesOnAfter(SHORT_NANOS)).isTrue();
    assertThat(spin.goesOnAfter(LONG_NANOS)).isFalse();
  }

  @Test
  void aTaskThatTakesLittleOfACoreSleepsHoweverOftenItRuns() {
    spin.onWaitEnded(SHORT_NANOS);

    spin.onReviewed(0.1);
    assertThat(spin.goesOnAfter(0)).isFalse();

    spin.onReviewed(0.3);
    assertThat(spin.goesOnAfter(0)).isTrue();
  }

  @Test
  void aTaskWhoseWaitsAreLongSleepsUntilTheyAreShortAgain() {
    endWaits(LONG_NANOS);
    assertThat(spin.goesOnAfter(0)).isFalse();

    endWaits(SHORT_NANOS);
    assertThat(spin.goesOnAfter(0)).isTrue();
  }

  private void endWaits(long nanos) {
    for (int i = 0; i < 20; i++) {
      spin.onWaitEnded(nanos);
    }
  }
}
