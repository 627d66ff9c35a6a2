package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealWatchTest {
  private final StealWatch watch = new StealWatch();
  private long ran;
  private long idle;
  private long stolen;

  @Test
  void aMachineIsStarvedAfterFiveBadSecondsAndUntilFiveGoodOnes() {
    assertThat(pass(60, 300, 490, 10)).isFalse();
    assertThat(pass(4, 250, 150, 400)).isFalse();
    assertThat(pass(1, 250, 150, 400)).isTrue();
    assertThat(pass(4, 300, 490, 10)).isTrue();
    assertThat(pass(1, 300, 490, 10)).isFalse();
  }

  @Test
  void badSecondsMustComeInARow() {
    pass(4, 250, 150, 400);
    pass(1, 300, 490, 10);

    assertThat(pass(4, 250, 150, 400)).isFalse();
  }

  @Test
  void neitherABusyMachineThatLosesAThirdNorAnIdleOneIsStarved() {
    assertThat(pass(10, 500, 50, 250)).isFalse();
    assertThat(pass(10, 10, 760, 30)).isFalse();
  }

  private boolean pass(int seconds, int ranTicks, int idleTicks, int stolenTicks) {
    boolean isStarved = false;
    for (int i = 0; i < seconds; i++) {
      ran += ranTicks;
      idle += idleTicks;
      stolen += stolenTicks;
      isStarved = watch.onReading("cpu  %d 0 0 %d 0 0 0 %d 0 0".formatted(ran, idle, stolen));
    }
    return isStarved;
  }
}
