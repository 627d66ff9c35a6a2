package dev.holdfast.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyClockTest {
  private static final long MINUTE = 60_000;

  @Test
  void betweenPollsItFollowsTheWallClockForwardButNotBack() {
    long nowMillis = System.currentTimeMillis();
    KeyClock.correctBy(0);

    assertThat(KeyClock.at(nowMillis - 60 * MINUTE)).isGreaterThan(nowMillis - MINUTE);
    assertThat(KeyClock.at(nowMillis + 60 * MINUTE)).isEqualTo(nowMillis + 60 * MINUTE);
  }
}
