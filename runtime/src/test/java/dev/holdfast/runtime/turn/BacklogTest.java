package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final int WAVE = 5000;

  private final Backlog backlog = new Backlog(Limits.DEFAULTS, 0);
  private long now = TimeUnit.MINUTES.toNanos(1);

  @Test
  void wavesThatDoNotWaitLongAreAdmittedWhole() {
    assertThat(waves(5000, 9)).isEqualTo(WAVE);
  }

  @Test
  void aQueueThatIsQuickButNeverGoesAwayIsACrowdToo() {
    assertThat(waves(80, 25)).isEqualTo(WAVE);
    assertThat(waves(40, 25)).isEqualTo(Backlog.LEAST_ALLOWANCE);
  }

  @Test
  void aShowThatKeepsUpOnASlowHostIsNotTakenForOneWhenItHiccups() {
    for (int wave = 0; wave < 4000; wave++) {
      wave(300, 15);
    }

    assertThat(waves(1, 100)).isEqualTo(WAVE);
  }

  @Test
  void aQueueThatGoesAwayNowAndThenIsNot() {
    for (int round = 0; round < 10; round++) {
      assertThat(waves(80, 25)).isEqualTo(WAVE);
      assertThat(waves(100, 5)).isEqualTo(WAVE);
    }
  }

  @Test
  void aBurstIsAdmittedWholeAndSoIsTheNext() {
    assertThat(waves(8, 100)).isEqualTo(WAVE);
    now += TimeUnit.SECONDS.toNanos(1);
    assertThat(waves(8, 100)).isEqualTo(WAVE);
  }

  @Test
  void aCrowdIsHeldBackForAsLongAsItStays() {
    assertThat(waves(15, 100)).isEqualTo(Backlog.LEAST_ALLOWANCE);
    assertThat(waves(1000, 8)).isEqualTo(Backlog.LEAST_ALLOWANCE);

    now += TimeUnit.SECONDS.toNanos(1);
    assertThat(waves(1, 5)).isEqualTo(WAVE);
  }

  @Test
  void aCrowdThatWaitsOnlyForItsWorkerIsAllowedTwentyMillisecondsOfWork() {
    long turnNanos = 10_000;
    int waiting = 0;
    for (int turn = 0; turn < 400_000; turn++) {
      for (; waiting < 10_000 && backlog.admits(0, now); waiting++) {
        backlog.entered();
      }
      now += turnNanos;
      backlog.left(waiting-- * turnNanos, 0, now);
    }
    assertThat(waiting).isBetween(1_900, 2_000);
  }

  /** Offers waves that each take so long, and returns how much of the last was admitted. */
  private int waves(int count, int millis) {
    int admitted = 0;
    for (int wave = 0; wave < count; wave++) {
      admitted = wave(WAVE, millis);
    }
    return admitted;
  }

  private int wave(int size, int millis) {
    long nanos = TimeUnit.MILLISECONDS.toNanos(millis);
    int admitted = 0;
    for (; admitted < size && backlog.admits(0, now); admitted++) {
      backlog.entered();
    }
    now += nanos;
    for (int i = 0; i < admitted; i++) {
      backlog.left(0, nanos, now);
    }
    return admitted;
  }
}
