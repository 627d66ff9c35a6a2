package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final int WAVE = 5000;

  private final Backlog backlog = new Backlog();
  private long now;

  @Test
  void wavesThatDoNotWaitLongAreAdmittedWhole() {
    assertThat(waves(100, 20)).isEqualTo(WAVE);
  }

  @Test
  void aBurstIsAdmittedWholeAndSoIsTheNext() {
    assertThat(waves(8, 100)).isEqualTo(WAVE);
    now += TimeUnit.SECONDS.toNanos(1);
    assertThat(waves(8, 100)).isEqualTo(WAVE);
  }

  @Test
  void aCrowdIsHeldBackForAsLongAsItStays() {
    assertThat(waves(15, 100)).isEqualTo(Backlog.CROWDED_ARRIVALS_MAX);
    assertThat(waves(1000, 5)).isEqualTo(Backlog.CROWDED_ARRIVALS_MAX);

    now += TimeUnit.SECONDS.toNanos(1);
    assertThat(waves(1, 5)).isEqualTo(WAVE);
  }

  /** Offers waves that each take so long, and returns how much of the last was admitted. */
  private int waves(int count, int millis) {
    long nanos = TimeUnit.MILLISECONDS.toNanos(millis);
    int admitted = 0;
    for (int wave = 0; wave < count; wave++) {
      for (admitted = 0; admitted < WAVE && backlog.admits(now, Limits.DEFAULTS); admitted++) {
        backlog.entered();
      }
      now += nanos;
      for (int i = 0; i < admitted; i++) {
        backlog.left(nanos, now, Limits.DEFAULTS);
      }
    }
    return admitted;
  }
}
