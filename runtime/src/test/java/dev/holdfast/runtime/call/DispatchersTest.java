package dev.holdfast.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DispatchersTest {
  private final Rig rig = new Rig();

  @Test
  void aLoneCallLeavesWithTheBurstThatReleasedIt() {
    rig.passMillis(10);
    rig.leap(Duration.ofNanos(300_000));

    call();

    assertThat(rig.unflushedCalls).isZero();
  }

  @Test
  void callsThatFollowWithinAMillisecondLeaveTogetherAfterIt() {
    rig.passMillis(10);
    call();
    rig.leap(Duration.ofNanos(300_000));
    call();
    call();
    assertThat(rig.unflushedCalls).isEqualTo(2);

    rig.leap(Duration.ofNanos(700_000));

    assertThat(rig.unflushedCalls).isZero();
  }

  private void call() {
    int before = rig.calls.size();
    rig.turn("x", thing -> thing.calls.post("/", "charge"));
    assertThat(rig.calls).hasSize(before + 1);
  }
}
