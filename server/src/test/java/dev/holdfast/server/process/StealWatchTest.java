package dev.holdfast.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealWatchTest {
  private final StealWatch watch = new StealWatch();
  private long ran;
  private long idle;
  private long stolen;

  private double waitMillis = 100;

  @Test
  void aMachineIsStarvedAfterTwoBadSecondsAndUntilAGoodOne() {
    assertThat(pass(60, 300, 490, 10)).isFalse();
    assertThat(pass(1, 250, 150, 400)).isFalse();
    assertThat(pass(1, 250, 150, 400)).isTrue();
    assertThat(pass(9, 250, 150, 400)).isTrue();
    assertThat(pass(1, 300, 490, 10)).isFalse();
  }

  @Test
  void badSecondsMustComeInARow() {
    pass(1, 250, 150, 400);
    pass(1, 300, 490, 10);

    assertThat(pass(1, 250, 150, 400)).isFalse();
  }

  @Test
  void aMachineWhoseOutputsWaitIsStarvedOnceItLosesAQuarter() {
    assertThat(pass(3, 165, 5, 30)).isFalse();
    assertThat(pass(3, 135, 5, 60)).isTrue();
    assertThat(pass(10, 10, 760, 30)).isFalse();
  }

  @Test
  void oneThatCopesIsNotStarvedHoweverMuchItLoses() {
    waitMillis = 10;

    assertThat(pass(10, 130, 120, 150)).isFalse();
    assertThat(pass(10, 135, 5, 60)).isFalse();
  }

  @Test
  void oneWithNoOutputsIsStarvedOnceItLosesMoreThanItGets() {
    waitMillis = 0;

    assertThat(pass(3, 400, 100, 300)).isFalse();
    assertThat(pass(3, 20, 750, 30)).isFalse();
    assertThat(pass(3, 250, 150, 400)).isTrue();
  }

  private boolean pass(int seconds, int ranTicks, int idleTicks, int stolenTicks) {
    boolean isStarved = false;
    for (int i = 0; i < seconds; i++) {
      ran += ranTicks;
      idle += idleTicks;
      stolen += stolenTicks;
      isStarved =
          watch.onReading("cpu  %d 0 0 %d 0 0 0 %d 0 0".formatted(ran, idle, stolen), waitMillis);
    }
    return isStarved;
  }
}
