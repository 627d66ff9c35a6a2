package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.host.thread.Precedence;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CoreShortageTest {
  private static final long MILLI = 1_000_000;

  private long nowNanos;
  private long waitedNanos = 1L << 50; // What came before the first reading does not count.
  private boolean isKnown = true;
  private final CoreShortage shortage =
      new CoreShortage(
          () -> nowNanos, () -> isKnown ? OptionalLong.of(waitedNanos) : OptionalLong.empty());

  @Test
  void aCalmNodeWithOneBadMomentIsNeverShort() {
    assertThat(isEverShort(10_000, 0.02)).isFalse();
    assertThat(isEverShort(100, 1)).isFalse();
    assertThat(isEverShort(10_000, 0.02)).isFalse();
  }

  @Test
  void norIsABusyOneThatCopes() {
    assertThat(isEverShort(60_000, 0.15)).isFalse();
  }

  @Test
  void aStarvedNodeIsShortWithinTwoSecondsAndUntilSoonAfterItsRelief() {
    assertThat(isEverShort(2_000, 0.5)).isTrue();
    isEverShort(60_000, 0.5);
    isEverShort(5_000, 0);
    assertThat(shortage.getAsBoolean()).isFalse();
  }

  @Test
  void aSystemThatDoesNotTellIsNeverShort() {
    isKnown = false;
    assertThat(isEverShort(10_000, 1)).isFalse();
    assertThat(CoreShortage.waitedNanosOf(Precedence.UNKNOWN)).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void linuxTells() {
    assertThat(CoreShortage.waitedNanosOf(Precedence.currentThreadId())).isPresent();
  }

  private boolean isEverShort(int millis, double waitingShare) {
    boolean wasShort = false;
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLI;
      waitedNanos += (long) (waitingShare * MILLI);
      wasShort |= shortage.getAsBoolean();
    }
    return wasShort;
  }
}
