package dev.holdfast.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LingerTest {
  private static final long NANOS_MAX = 250_000;

  private int requests;
  private Linger linger = new Linger(NANOS_MAX, () -> requests);

  @Test
  void oneRequestAtATimeIsNeverKeptWaiting() {
    assertThat(nanosAfter(1000, 1)).isZero();
  }

  @Test
  void theWaitGrowsWithTheCrowdUpToItsBound() {
    assertThat(nanosAfter(1000, 4)).isStrictlyBetween(0L, NANOS_MAX / 2);
    assertThat(nanosAfter(1000, 50_000)).isEqualTo(NANOS_MAX);
  }

  @Test
  void theWaitEndsSoonAfterEvenAHugeCrowdHasGone() {
    nanosAfter(1000, 50_000);

    assertThat(nanosAfter(100, 1)).isZero();
  }

  @Test
  void aStretchedWaitIsLongerOnlyForALargerCrowd() {
    long plain = nanosAfter(1000, 6);
    linger = linger.stretched(4);

    assertThat(nanosAfter(1000, 6)).isEqualTo(plain);
    assertThat(nanosAfter(1000, 50_000)).isEqualTo(4 * NANOS_MAX);
    assertThat(nanosAfter(150, 1)).isZero();
  }

  private long nanosAfter(int bursts, int inHand) {
    requests = inHand;
    for (int i = 0; i < bursts; i++) {
      linger.after(NANOS_MAX);
    }
    return linger.nanos();
  }
}
