package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackupSimulationTest {
  @Test
  void everyMomentOfAStormIsAConsistentCut() throws InterruptedException {
    var sweep = new Sweep(BackupSimulation::run, 1, 60, new Options(true, null, false), 1);

    assertThat(sweep.run(2, _ -> {}).failures()).isEmpty();
  }
}
