package dev.holdfast.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PaceTest {
  private static final long BEAT = 1000;

  private final Pace pace = new Pace(BEAT);
  private long now;

  @Test
  void workThatComesOnceABeatNeitherStartsNorEndsABriskPace() {
    work(1000, BEAT);
    assertThat(pace.isBrisk()).isFalse();

    work(100, BEAT / 4);
    work(1000, BEAT);
    assertThat(pace.isBrisk()).isTrue();
  }

  @Test
  void oneLullDoesNotEndABriskPaceButAFewDo() {
    work(100, BEAT / 4);
    work(1, 1000 * BEAT);
    assertThat(pace.isBrisk()).isTrue();

    work(3, 2 * BEAT);
    assertThat(pace.isBrisk()).isFalse();
  }

  @Test
  void randomArrivalsThatANapWouldSeldomGatherAreNeverBrisk() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      work(1, (long) (random.nextExponential() * 3 * BEAT));
      assertThat(pace.isBrisk()).isFalse();
    }
  }

  @Test
  void longStretchesOfWorkAreNoLulls() {
    for (int stretch = 0; stretch < 10; stretch++) {
      work(1, 10 * BEAT);
      for (int i = 0; i < 20; i++) {
        pace.wentOn();
      }
    }

    assertThat(pace.isBrisk()).isTrue();
  }

  private void work(int times, long gap) {
    for (int i = 0; i < times; i++) {
      now += gap;
      pace.began(now);
    }
  }
}
