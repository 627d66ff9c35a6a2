package dev.holdfast.runtime.serving.socket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnerSessionTest {
  private final OwnerSession session = new OwnerSession(1, 0, 0);

  @Test
  void aSessionMayBeBehindUntilItHasGainedNoGroundForAMinute() {
    assertThat(session.gainsGround(100, 0)).isTrue();
    assertThat(session.gainsGround(99, 70)).isTrue();
    assertThat(session.gainsGround(500, 129)).isTrue();
    assertThat(session.gainsGround(99, 130)).isFalse();
  }

  @Test
  void aSessionThatCaughtUpBeginsAnew() {
    assertThat(session.gainsGround(1, 0)).isTrue();
    assertThat(session.gainsGround(0, 1)).isTrue();
    assertThat(session.gainsGround(500, 1000)).isTrue();
  }
}
