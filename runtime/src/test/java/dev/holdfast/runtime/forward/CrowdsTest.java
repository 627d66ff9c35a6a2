package dev.holdfast.runtime.forward;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CrowdsTest {
  private static final ObjectAddress HOT = new ObjectAddress("show", "hot");
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Crowds crowds = new Crowds();
  private long now;

  @Test
  void anOwnerIsOfferedALittleMoreThanItTakes() {
    play(50, 3000, 300);

    assertThat(play(1, 3000, 300)).isBetween(301, 360);
  }

  @Test
  void anotherObjectIsNotHeldBack() {
    play(50, 3000, 0);

    assertThat(crowds.admit(HOT)).isFalse();
    assertThat(crowds.admit(new ObjectAddress("show", "quiet"))).isTrue();
  }

  @Test
  void anObjectThatRefusedEverythingIsGivenAllOnceItHasRoom() {
    play(50, 3000, 0);

    assertThat(play(10, 300, 300)).isEqualTo(300);
    assertThat(play(100, 3000, 3000)).isEqualTo(3000);
  }

  /** Returns how many requests reached the owner in the last of so many ticks. */
  private int play(int ticks, int offered, int capacity) {
    int sent = 0;
    for (int tick = 0; tick < ticks; tick++) {
      now += TICK_NANOS;
      crowds.tick(now);
      sent = 0;
      for (int i = 0; i < offered; i++) {
        sent += crowds.admit(HOT) ? 1 : 0;
      }
      for (int i = 0; i < sent; i++) {
        if (i < capacity) {
          crowds.onAnswered(HOT);
        } else {
          crowds.onRefused(HOT);
        }
      }
    }
    return sent;
  }
}
