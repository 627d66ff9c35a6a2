package dev.holdfast.runtime.work.timer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.rig.Rig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Objects whose timers are slow, and a neighbour in their shard whose own comes due after them. */
class SlowLanesTest {
  private static final int TIMERS = 60_000;

  private final Rig rig = new Rig(Limits.DEFAULTS, Rig.SERVICE);
  private final List<Runnable> workers = new ArrayList<>();
  private final List<String> fired = new ArrayList<>();

  @Test
  void dozensOfThemMakeWayWithinSeconds() {
    assertThat(firesBesideSlow(50)).isTrue();
  }

  @Test
  void thousandsOfThemMakeWayWithinSeconds() {
    assertThat(firesBesideSlow(2000)).isTrue();
  }

  /**
   * The same timers take a minute in all, however many objects they have. Workers serve the objects
   * in rounds, of which the neighbour may wait for a few.
   */
  private boolean firesBesideSlow(int objects) {
    Duration delay = Duration.ofSeconds(1);
    for (int i = 0; i < objects; i++) {
      rig.turn(
          "slow" + i,
          it -> IntStream.range(0, TIMERS / objects).forEach(n -> it.timers.set("t" + n, delay)));
    }
    rig.turn("neighbour", it -> it.timers.set("alarm", delay.plusMillis(100)));
    rig.delaysWork = workers::add;
    rig.onLine =
        line -> {
          fired.add(line);
          rig.standStill(Duration.ofMillis(1));
        };

    for (long end = rig.nanos() + Duration.ofSeconds(20).toNanos(); rig.nanos() < end; ) {
      List<Runnable> round = List.copyOf(workers);
      workers.clear();
      round.forEach(Runnable::run);
      rig.passMillis(10);
    }

    assertThat(fired).hasSizeBetween(5000, TIMERS / 2);
    return fired.contains("alarm");
  }
}
