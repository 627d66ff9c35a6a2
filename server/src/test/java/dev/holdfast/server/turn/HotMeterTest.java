package dev.holdfast.server.turn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.runtime.port.TurnTask;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HotMeterTest {
  private final HotMeter meter = new HotMeter();

  @Test
  void itCountsOnlyTheTurnsOfTheRunsThatItMeasures() {
    var task = new ThreeTurns();
    task.run();

    meter.measure(task, task);
    meter.measure(task, task);

    assertThat(meter.turns()).isEqualTo(6);
  }

  @Test
  void aTaskThatKeepsComingHasItsCpuCountedAndItsCoreProbed() {
    var task = new ThreeTurns();

    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          meter.measure(task, task);
          return meter.probes() > 0;
        });

    assertThat(meter.probeNanos()).isPositive();
    assertThat(meter.cpuNanos()).isPositive();
  }

  private static final class ThreeTurns implements TurnTask {
    private long turns;

    @Override
    public void run() {
      turns += 3;
    }

    @Override
    public long turns() {
      return turns;
    }

    @Override
    public boolean isFenced() {
      return false;
    }

    @Override
    public long givenUpBytes() {
      return 0;
    }

    @Override
    public void onGreedy(Runnable proceed) {
      proceed.run();
    }
  }
}
